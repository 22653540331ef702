+++
status = "mended"
+++

# stalling-switch: a switch that keeps stalling sheds next to nothing

## How it showed
One worker was offered about 1.6 times what it carries, by UDP. For 3 s its one switch was frozen for 80 ms in every 100, as a tight CPU quota would do. 9,793 packets were shed in the whole run, and the worker's queue grew to 2.3 s,
which was still there a second after the last freeze. With freezes of 30 ms in every 40, 55,692 were shed, and the longest wait was 411 ms, during the freezes.

## Cause
It came with the fix of [stale-word](stale-word.md). A switch that is catching up on a stall takes no word to shed, since the word may be of an overload that is over. If it stalls again and again, it reads nearly all of its packets just then.
This is read from the code and a script: the real run was not traced.

## Fix
It takes the word all the same if the link still has packets that had waited 250 ms when the stall began, and longer than the stall then lasted. Those show that the worker has not caught up.
The same holds for a freeze that is too short to be a stall. And a link whose word has run out looks in its ring for a newer one before it accepts a packet.
To take it after any second stall would be simpler, but would shed for a worker that has no queue.

## Cost
Behind such a switch, packets wait 250 ms and a stall or two before any are shed. Such a switch may shed by a word as old as its stall, until the next comes. Each packet costs one more comparison, which was not measured.

## Tests
`a_switch_that_keeps_stalling_still_sheds` in `crates/protocol/tests/backlog.rs`.

## Tests of the earlier overload control
Those that tested its arithmetic were deleted with it.
`a_switch_that_keeps_stalling_still_sheds` and `a_long_freeze_outdates_a_word_though_the_worker_was_far_behind` in `crates/protocol/tests/backlog.rs`.
`a_switch_that_wakes_sheds_its_backlog_for_a_worker_that_was_far_behind` in `crates/protocol/tests/rules/rings.rs`. The simulator cannot show it: its switches' sockets keep too little of a stall's traffic.
On real processes, three switches were frozen for 80 ms in every 100 for 5 s, in front of an overloaded worker on a shared core. The longest wait was 959 ms, and none that was sent 0.3 s after the freezes or later was over 250. That ran once, on a busy machine, and not without the fix.

## Review
The first fix broke in two ways. A switch that woke from a freeze of 2 s shed by a word of that age, if the worker had been 250 ms behind before it.
And on rings a switch accepted a whole turn of its backlog before it read the word. With three switches frozen for 45 ms in every 50, in front of a worker that had a tenth of its core, the queue grew for as long as the freezes went on, to 2.8 to 5.3 s in five runs.
With both mended it stood at 0.5 to 1.5 s in two runs, about what the step had left before the freezes began. The machine was busy. A second reader found no fault in the mends, by reading, and did not repeat those runs.
