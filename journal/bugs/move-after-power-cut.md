+++
status = "open"
severity = "medium"
breaks = ["D76", "N88"]
harm = "outage"
summary = "If one log member's host does not return from a power cut, it cannot be replaced at a new address as documented."
when = "All three members stop, and one is replaced at another address."
effect = "`ferry log-move` fails, and the log stays down."
remedy = "Give the new host the old address. It has also worked to start all three with the new list, and then run `ferry log-move`."
mechanism = "The log and its witnesses"
+++
# move-after-power-cut: a member cannot be given a new address, as documented, after a power cut

## How it showed
An independent test at 2c715550 cut the power of all three members, and replaced one host at a new address by [the manual](../../docs/log.md). `ferry log-move` exited with 1 after 30 s, and the log stayed down, in two runs of two. With no power cut it succeeded.

## Cause
After a power cut the two others wait for the third before they vote, and ask for it at its old address. `ferry log-move` needs their quorum to change that address.

## A fix to try
In both runs it worked to start all three with the new list first, and to run `ferry log-move` last. Show that this order is safe, document it, and have the command name it when it finds no quorum.

## Tests
- Expected to fail: the case `control-hosts:replaced` in `tools/promises/cases/control_hosts.py`
