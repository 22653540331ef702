+++
status = "mended"
+++

# rig-restarts-early: the promises' rig started a node again while the old process still had its port

## How it showed
In one run of the `upgrade` case of `tools/promises`, a new coordinator exited with "Address already in use". `ferry upgrade finalize` then refused, rightly, since that coordinator did not answer.

## Cause
The rig took a process for dead once `/proc/PID/stat` showed a zombie. That is the state of its first thread. The others may still be exiting, and the listening socket closes only with the last.

The coordinator of ad4df48b was stopped by SIGTERM 200 times on a busy machine. When its state first read `Z`, its port was still taken 107 times, for up to 11 ms. Once it had one thread left, the port was free every time.
Starting the next coordinator at once gave "Address already in use" once in 200 restarts by the rig's rule, and never in 200 by the new one.

Ferry is not at fault. systemd and a shell wait for the whole process, and `ferry up` already counted the threads. The failed run itself left no trace of its threads, so this is the only cause found, and not proven to have been that run's.

## Fix
`is_alive` in `tools/promises/rig/tier.py` counts a zombie as dead only when it has no other thread. No limit or wait of any case has changed.
