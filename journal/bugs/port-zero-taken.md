+++
status = "mended"
mechanism = "Commands, the API and upkeep"
+++

# port-zero-taken: an instance that listens on port 0 sometimes exits as it starts

## How it showed
Of 24 instances that were started at once with `--listen :0`, one exited before it had asked for an id. That was one start in 264, and its output was not kept.
With 900 TCP ports in use, three starts of six with 16 workers said `cannot listen on 127.0.0.1:39407`, or the like.

## Cause
A worker needs one port for both UDP and TCP. The kernel chose it for UDP alone, and some connection had it for TCP.

## Fix
With port 0 the worker tries up to 100 ports.

## Tests
- `a_worker_with_port_0_finds_one_that_tcp_has_free_too` in `crates/node/src/member.rs`
