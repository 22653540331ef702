# Any coordinator answers

An operator or an autoscaler should not have to know who leads. Three ways were reasoned about, and none measured.
A redirect is simplest, but curl and most libraries drop the token when they follow one to another host. A client
that hunts for the leader helps only our own client. So a follower passes the request on, and keeps trying for five
seconds, which outlasts an election. A passed-on request is marked and never passed on again, so two followers that
each believe in the other cannot bounce it.

Trying again is safe only if an operation cannot begin twice, so a request with no `Idempotency-Key` is given one on
arrival. So is a `cancel`. At first a cancel had no key, and a second try could stop an operation that somebody had begun in between.
Having the cancel name its operation would do as well, but costs a question before the cancel, and an operation may last only 0.1 s.

The API has a thread of its own, apart from the log's client, so that handshakes cannot delay the commits on which
leases depend. It keeps 256 connections, and a newcomer displaces the oldest. Refusing newcomers would let 256 idle
sockets lock the operator out; this way an attacker must keep up a flood, and a displaced client tries again.

Schemathesis 4.32 sent 605 generated requests through one coordinator of a live tier, and found no server error. It
did find three endpoints that answer 400 to what the OpenAPI document allows: the document gives no upper bound for
16-bit numbers, and describes a configuration only as an object.

## A leader that has been replaced

At first the leader answered from its ledger at once, if it had written within 700 ms. We took that for a harmless hint, since every
change still had to win a write. The [audit](../../audit/README.md) showed otherwise, once in some 9,000 operations: a leader was frozen
with a write out, and when it woke, the answer to that write told it that it had *just* written. It then called an operation running
that its successor had finished. Refusals had the same fault, and so had the answer "that is already the configuration".

- *Count the 700 ms from when the write began.* That mends the freeze, but rests on clocks, and a follower may take over from a deaf
  leader at any time. With commits slower than 700 ms nobody would ever be in office.
- *Read the head from etcd before each answer.* It saves a sync, but adds a third kind of request to a client that has one out at a time.
- **Look at a request only after a write that began after it came.** Leases already follow this rule. All who ask meanwhile share the write.

Only the last was built. It costs each request one commit, and a change two. The simulator now checks every answer against the log
as it was when the request came. That is stricter than the audit, and the old code failed it at seeds 11, 22, 31, 35 and 40.

## A configuration that is sent twice

We thought that `expect` made a second try harmless. But if the first answer was lost and somebody else made a change, the second try was refused
though the log had it, or undid a revert. So the ledger kept the keys of recent configurations, beside those of operations and of cancels.

## One receipt for every request

Three lists of keys left four holes. A configuration that changed nothing logged no key, so its retry undid a later change. The same key with
another configuration counted as another request. `forget` had no key, so a retry could take out a later life of the switch that was only cut
off. And a refusal logged nothing, so a copy that had been stuck at a frozen coordinator could act after its sender had been told "nothing
was changed". A race in `answers.rs` shows each.

- *Mend each list.* It leaves the next kind of request to remember the rule by itself.
- *Forget refusals*, as some payment APIs do for requests that fail validation. A client could then start a spare and ask again under
  the same key. But our own relay and client both send copies that can overtake each other, so a 409 would promise nothing.
- **One receipt for each key, whatever the verdict**: digests of the key and of the request, and the verdict. The first answer and
  every later one are made from it by the same function. This was built; the others were only reasoned about.

A refusal now costs a second commit, as a change does. Receipts go last in a batch, because an operation plans only in a batch that is otherwise
empty, and a client that asked in a loop would have starved it. For the same client's sake, requests that changed nothing have a queue of their own.
