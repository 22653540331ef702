# What may close a TCP flow

**The problem.** A review found that two blind packets ended a flow whose ends were still talking. A reset had to match one of two numbers
exactly, but one of them, the highest that its supposed sender had sent, could be set by any segment in the window. So an ACK and then a
reset at the same number closed the flow. With one window of 4 MiB that is about 2²⁶ pairs of guesses. And any reset or FIN renewed a closed
flow, so a stranger could keep its port for ever. Both were reproduced by tests, which are now in `crates/flows/tests/slot/tcp.rs`.

**Its relatives were FINs.** Two FINs closed a flow, and one could be a guess: a download to a client that had finished sending then died.
A guessed FIN also left an open connection with the timeout of a closing one, for good. These mattered more once a closed flow was to be
[kept for 2 s](hold-down.md) and not two minutes, since data that follows a FIN may need resending for longer than that.

**Chosen: believe only the other end.** Whoever sends in one end's name cannot make the other acknowledge a number without hitting it exactly.

- A reset closes a flow only at the number that its receiver has acknowledged. Any other in the window shortens the flow's time to
  `tcp_transitory`, and the next segment undoes that.
- Two FINs close a flow only once both are acknowledged. A FIN behind its sender's data is ignored, and so is one that its sender later writes over.
- Nothing renews a closed flow.

**The price.** A true reset that follows unacknowledged data looks like the attack, so its flow lasts four minutes, as RFC 7857 has every
reset do. So does a flow whose last ACK is lost before the tier. A FIN that is resent more than 2 s after its ACK passed gets a reset.

**What is left.** A guess in the window can still cut an *idle* connection's time to four minutes.

**Only reasoned about:** closing at once, and letting traffic revive the flow. That needs the ends to speak while the closed record lasts,
which is now 2 s.

**A wrong guess.** We first let a closed flow pass a SYN-ACK only if it acknowledged the latest of the client's data. The simulator failed about one
seed in 150: a copy that was delayed past the close is older than that. Its hosts also turned out to send data after their FIN, which the old rule never noticed.

## Two more ways to end a healthy connection

Both were shown by tests, and mended in c8854da. A bare SYN in the server's name set the number that a reset had to match, so two blind packets closed a connection that was opening.
Until the handshake is done, the server's reset now closes nothing; a true one costs a record for `tcp_transitory`. And late copies of the SYN and its answer, after 64 KB, passed for a restart.
An answer that fits as a straggler is now none. A true restart is thereby missed if both its numbers fall within 16 MB behind the old ones.
