+++
status = "mended"
+++

# woken-two-vips: the answer to a woken owner's request passed in another VIP's name

## How it showed
An independent test paused an instance as it sent requests for one VIP, and resumed it once their clients had flows to another with the same backend. Every answer passed as the second VIP's.

## Cause
A successor distrusted such a backend only for a hold-down, though a paused owner can wake at any time.

## Fix
To refuse that backend until the owner is known to have stopped would need an operator after every lost host. So meanwhile the successor prefers another backend, and otherwise shows this one another port of the client's, as it does when the two flows are open together.
The stale request has the client's own port, so its answer finds no flow. [Some cases are left](woken-answer.md).

## Cost
Until a hold-down after the failed instance is back or forgotten, such a backend sees other source ports for new UDP flows in the inherited slots, and those flows take the slow path. The search for ports takes about 2% of a worker at most.

## Tests
- `a_backend_of_two_vips_takes_new_flows_and_its_answer_to_a_woken_owner_passes_in_none` in `crates/flows/tests/slot/woken_owners.rs`
- `that_backend_sees_its_clients_own_ports_again_once_the_owner_has_stopped` in `crates/flows/tests/slot/woken_owners.rs`
