+++
status = "mended"
+++

# shed-after-rest: a packet was shed for an overload that had ended

## How it showed
In the simulator, on a tree that was not committed. Seed 1000001900000248 shed a packet whose worker had been idle for 19 ms of its wait.

## Cause
A packet may be shed if its worker is busy now, and has been overloaded at some time during the wait. This worker had been overloaded, then waited for retransmits, and had been busy again for only 10 ms.

## Fix
A link forgets an overload once its worker has said for over 20 ms that it has time to spare. A single interval of 10 ms does not count, since an overloaded worker has one now and then.
It forgets one after a stall too. In seed 1944000235, packets had left a silent worker, and were shed for its old overload at a destination that had been busy for 30 ms.

## Cost
After such a rest, nothing is shed until the worker has been busy for 55 ms again.

## Tests
`an_overload_before_a_rest_is_no_reason_to_shed` and `packets_that_leave_a_silent_worker_take_no_overload_with_them` in `crates/protocol/src/overload/admission.rs`.
