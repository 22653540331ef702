# A range changes hands while nodes have different tables

## The problem

An independent test found that a range's last and next holders got each other's packets whenever a [switch](../bugs/cut-switch-admits-old-holder.md) or a [worker](../bugs/cut-worker-keeps-holder.md) lacked the change. Either can serve for any time while it is cut off from the coordinators.

## The options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| The leader admits the new holder only once every node has the removal. | One cut-off instance would keep the new holder from the whole tier. It would also leave the case in which a switch and an instance are cut off together, since both still admit the old holder's gateway. |
| The same, and the leader fences a node that is late. | That ends every flow of an instance, for the sake of one customer's new ones. |
| Each holder of a range in `edge.routes` gets a number, as a named tenant does. | The number would have to be in every label and flow, and old builds could not share a tier with new ones. |
| Each run of packets carries the version of its switch's table. | It is exact, but changes a fixed layout on the packet path. |
| Switch and worker compare the versions that their leases already carry. | Chosen. |

## What it costs

- Nothing more is sent or logged until something changes hands. Then each switch and each worker exchange up to three more leases.
- A switch makes one more comparison for each packet, and so does a worker. While tables differ, each looks up the packets' hosts among the removals. None of this has been timed.
- A node that lacks the change refuses its own share of the new holder's traffic, and nobody else's.
