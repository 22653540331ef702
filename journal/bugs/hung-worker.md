+++
status = "mended"
mechanism = "Commands, the API and upkeep"
+++

# hung-worker: one hung worker keeps its instance from exiting, and stops a key rotation

## How it showed
An independent test at 2c715550 stopped one of an instance's two workers, which was failed over. The other's flows were safe. But SIGTERM had not ended the emptied process after 30 s, and a rotation stopped with "Copy the files to them", even with `--skip`. That was two runs of two.
`ferry forget --instance` was also accepted, though the leader heard that very process, whose hung worker [could still wake](woken-owner.md).

## Cause
The exit and the rotation each wait for every worker of a process, whether or not it has been fenced. This is from reading.

## Fix
- The process exits once its other workers have left, if the table that let one of them go gives the instance no slot, and the rest have stood still for five seconds. A hung worker that may have flows is still waited for.
- A rotation goes by the workers that are members. The status lists the others as `absent_workers`.
- `ferry forget --instance` is refused while the fenced worker's process has another worker in the table.

An independent test of this fix found that a worker which had left, and was waiting for a slow disk to take its NAT log, counted as hung. The process exited with success and half of its lines unsaved. Only a worker that has not left can now count as hung.

## Tests
- `a_worker_that_waits_for_its_disk_as_it_ends_is_not_hung` in `crates/node/src/instance/exit.rs`
- `only_a_hung_worker_that_has_no_flows_is_not_waited_for` in `crates/node/src/instance/exit.rs`
- `an_instance_is_not_forgotten_while_the_process_of_its_failed_worker_runs` in `crates/protocol/tests/rules/upkeep.rs`
- The case `hung-worker` in `tools/promises/cases/hung_worker.py`
