+++
status = "mended"
+++

# viewer-stalls: a viewer's large answers keep operators out, and can use up a coordinator's memory

## How it showed
An independent test at 89977c71 had one viewer ask for the list of 4,096 VIPs, which has 5 MB, on 100 connections in a loop. `ferry scale` and `ferry status` exited with 3 after 15 s, in two runs of two.
A viewer that asked for 100,000 flows on 100 connections, and read nothing, took the leader to 2.2 GB.

## Cause
The leader's queues are by token, but the API had one thread, which encoded every answer. Each step of an operator's handshake waited for all of the viewers'. Only a request's size was limited, and nothing limited the time to read an answer.

## Fix
Viewers' answers are made on a thread of their own, 16 at a time. Their large answers may take 128 MiB together until they are read, and one more is refused with 503. A connection whose client reads nothing for 30 s is closed.

## Cost
A viewer can still make other viewers wait, and can get their answers of over 256 KiB refused.

## Tests
- `an_operator_is_answered_while_a_viewers_answer_is_being_made` in `crates/node/src/api/viewers.rs`
- `unread_answers_keep_out_only_viewers_large_ones_and_only_until_they_go` in `crates/node/src/api/viewers.rs`
