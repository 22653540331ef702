+++
status = "mended"
+++

# synproxy-check: a backend behind a SYN proxy failed every HTTP check

## How it showed

A sound backend behind nftables' `synproxy` served real clients, and failed every check with no answer. It got 0 of 60 connections.

## Cause

The proxy's SYN-ACK offers no window, and a later ACK opens it. The check sent its request into the closed window, and never again.

## Fix

The check completes the handshake, and sends its request as the window allows. It retransmits what is unacknowledged after each quarter of its time, or probes a closed window with one byte.

## Tests

- `a_health_checks_request_reaches_a_backend_behind_a_syn_proxy_and_through_a_loss` in `crates/ferry/tests/commands/offload.rs`
- `an_http_check_waits_for_room_and_sends_again_what_is_not_acknowledged` in `crates/protocol/src/worker/health_check.rs`
