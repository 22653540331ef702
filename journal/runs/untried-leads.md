# Suspicions at 2c715550 that nobody has tried

Independent tests of 2c715550 ended with these. Each comes from reading the code, and has not been seen to fail, so it is not among [the known issues](../../docs/known-issues.md).
One that is shown gets a file in `journal/bugs/`, and leaves this page.

## Tenants and the edge

- The machine that gets a next hop's pings can answer them late. Its neighbours' moved flows should then wait as in [late-answer](../bugs/late-answer.md), at one tenant's choice.
- A switch answers ARP, and pings to `edge.gateways`, with no limit on the rate, and on the outside too.
- Replayed answers to pings bypass the windows. That harmed nobody over shared memory, and was not tried by UDP or with many switches.
- A tenant can put a bad IP option in a first fragment alone, and so leave later fragments waiting at a server under a shared address.
- `renumber` tries 64,512 ports for a client in the pool, and its budget counts only hashes.

## Overload

- A switch that is behind loses next hops' answers to pings. With `health_check` on the route, that should move flows and reorder them.
- A full link towards a backend should make it seem silent, as shedding did.
- An overloaded successor sheds the old flows' packets in its quarantine, which may remap them with no error.

## The log and keys

- A member's disk that hangs, or gives an error that `tools/etcd/inspect.go` does not list, should keep the other two down after a power cut.
- A member copies the whole database at each start, within 30 s. A large one on a slow link may never arrive.
- A rotation between a restore and its confirmation does not wait for the survivors, which the new table does not list.
- A byte order mark in a member's `log.pem` or `ca.pem` is taken by the supervisor, and probably not by etcd.
- In a user namespace, unmapped users appear as 65534. Nodes that run as `nobody` there may take them for their own.
