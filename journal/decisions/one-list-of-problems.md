# One list of problems

## The problem
`ferry status` and the page each decided what was wrong, one in Rust and one in JavaScript. The page had never been taught about switches or backends, so it said "Steady" in green with every switch dead.
Both forgot a dead instance within a second, because a fenced instance leaves the routing table.

## The options
| option | verdict |
| --- | --- |
| Teach the page the missing cases | The next new fact would be missed in the same way. |
| Let the page show the text of `ferry status` | It has no severity, and programs could not use it. |
| **The leader makes a list, as a pure function of the status** | A new fact needs one sentence, in one place, and the API gets it too. |

A failover is recorded in the log's state, and not in the leader's memory, because the leader often dies with the same rack. It needs no record of its own: it is derived from the record that gives the slots to successors.

## When there is no leader to ask
The log's client kept no error, so a wrong certificate, a proxy and a full database all read as "no member answered in time". Each connection now keeps its last error.
**A wrong guess:** putting that in the API's 503 was not enough. A coordinator waited 5 s for an election before it answered, and `ferry` gives each coordinator 2 s, so no command had ever seen that message. If the log is failing, the coordinator now answers after 1.5 s.

## Review
A review found that the list said nothing while moves and failovers waited for witnesses whose disks had stalled, since every switch was in reach. The status now has `awaited_witnesses`, and the list names them.
