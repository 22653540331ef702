# Starting a tier on one machine, and leaving nothing behind

`ferry up`, the scenario runner and the tests all need a whole tier as real processes: up to 270 of them, without
root, beside other tiers, and gone afterwards whatever happens. The alternatives below were reasoned about. Only the
chosen design was built and measured.

**Ports.** Binding port 0 and passing the number on leaves a gap in which anyone may take it, and a killed node must
come back at the same address. Blocks of ports under lock files need a directory that all users share. A network
namespace needs a privilege that some distributions withhold. But all of 127.0.0.0/8 is local, so each tier takes a
random address and the same ports, below the range that the kernel hands to diallers. It claims the address by binding one UDP
socket there. Every child gets it as its standard input, so it lasts exactly as long as the last process, with no file to
go stale. Something that listens on a wildcard address at one of our ports still collides; the tier then fails to
start, and quotes the process that could not bind.

**Dying with the runner.** A signal handler cannot catch SIGKILL, and a frozen child cannot notice a closed pipe. So
each child asks the kernel for SIGKILL on its parent's death. The kernel means the parent *thread*, so one thread,
which lives as long as the tier, starts them all: otherwise a restart from a short-lived thread would be killed when
that thread ended. The run's folder is removed by a shell that waits on a pipe from the runner, when that pipe closes.

**`ferry down`.** A pid file alone would hit a stranger after a reboot. Each pid is recorded with its boot and start
time, and `down` waits until its whole process group is gone, because etcd is a grandchild. It removes only the
entries that `up` made.

**Measured**, three runs of 200 switches and 64 instances, in the development build, on 32 cores at a load average of
53 to 62: `up` took 1.2, 1.4 and 1.5 s, and `down` 0.17, 0.10 and 0.25 s. One run of the default tier took 0.3 s.

**What went wrong.** The first large tier never came up, and we blamed its size. The etcd binary was older than
`ferry log-member`, which said so in its own log while `up` waited two minutes and reported only "no leader". `up` now
gives up after 45 s, and quotes the log of the process that it was waiting for.
