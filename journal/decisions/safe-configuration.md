# A change of configuration undoes nobody's, and drops nothing by accident

## The problem
At 8a53ebb8 the runbook's way to add a tenant was `ferry config > live.toml`, an edit, and `--set`. A VIP that a colleague added in between vanished, with no warning.
The command did compare before it swapped, but with what it had read a millisecond earlier, and not with what the operator had read.
A file that was cut short before `[[vips]]` refused every new connection, and exited with 0. Of 20 parallel `add-vip` commands, 14 failed.

## Which configuration a file starts from
| option | verdict |
| --- | --- |
| A counter in the log | It needs state, and a rule for restores, after which an old number could come again. |
| **A digest of the configuration, as an ETag is** | It needs no state. A change that was undone gives the old digest again, which is harmless, since nothing would be lost. |
| A three-way merge | It needs the old configuration, and it guesses: two edits that are each right may be wrong together. |
| Refuse only if the file would undo a key that changed since | It spares an operator who edits one file twice, but it is a second rule, and it fails once the history has been cut short. |

The digest leaves out the hash key, because a viewer can read the history.

**A wrong guess.** At first `GET /v1/config` gave the revision too. Our own case `big-log` reads once and writes a thousand times, as any user's program may, and would have got 409.
The API already had `expect`, so only the TOML that `ferry config` prints has a `revision`.

## A file that was cut short
An end marker was considered. A comment does not survive a TOML library, and a table would swallow keys that are appended.
Instead the routes are printed last, so a cut takes a route away, and that is refused like any other harm. The test cuts a file at every line. A cut that loses only the last route's optional keys gets through, and shows in the difference.

## What counts as harm
The leader decides, so that the API is covered as well. It goes by the configuration, and not by whether a flow uses the route just now: asking every worker would make the answer depend on the second in which it was asked.
Removing one backend of several is not a harm, since that is how a backend is drained. A subcommand such as `retire-vip` names the one thing that it changes, so it needs no `--force`.

## The difference
A line diff of the TOML is one library call, but shows `+ weight = 2` without saying whose. The difference is therefore made from the keys, and names entries by their addresses. It knows no key by name but those, so new settings appear in it by themselves.

## Review
A review cut a live file short after each of its 86 lines, and tried 28 other spellings of it. Each was refused with its cause, or changed nothing. It found one harm that needed no `--force`: taking an address out of `edge.gateways`.
