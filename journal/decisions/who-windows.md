# `ferry who` answers for a stretch of time

## The problem
Abuse reports give whole seconds. `ferry who --at 18:04:05Z` took that for the instant 05.000, and a short connection nearly always opens later in its second.
So 199 of 200 real connections got the certain answer "Nobody had it". Every test had asked with nanoseconds, by the same clock.

## The choice
A question is now a window: the time's whole precision, widened by `--within`. The candidates are all flows that had the port in that window, widened again by the clocks' error.

| when is the answer certain, with exit 0? | for | against |
| --- | --- | --- |
| There is one candidate. | Nearly every true report gets 0. | The candidate may have had the port only just outside the window, so a false report names an innocent tenant with certainty. |
| **There is one, and it overlaps the window however wrong the clocks were.** | It is never false. | A flow that opens within the clocks' error of the window's end gets 3, though it is named, and `--within 1s` settles it. |

## Clocks
systemd-timesyncd tells the kernel that the error is zero while it slews out up to 0.4 s, and nothing in the log tells it from chrony. So the reader allows at least 0.4 s, which also covers old logs.
A floor of a second was considered. With that, no flow that opens within the reported second could ever be certain.

With no time service nothing can be certain. The old answer, "Nobody is known to have had it", was true and useless. Now the flows within five seconds are listed, the nearest first.

## A wrong guess
Widening the window made answers *less* certain at first reading: the window now begins before the flow opens, so the logs seemed to be needed back to the port's previous use, perhaps days earlier.
They are not. Whoever had the port as the window began must have freed it before that opening, so the logs need be whole only from the window's start.

## Review
A review got a certain answer for the wrong hour. The parser of mail dates follows RFC 2822, and takes an unknown zone such as `CET` for UTC. Such a time is now refused. It found no wrong verdict for a window that was read correctly.
