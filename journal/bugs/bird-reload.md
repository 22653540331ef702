+++
status = "mended"
+++

# bird-reload: reloading BIRD withdrew a ready switch's route

A reload gives each protocol the state that the configuration has for it, and the recipe's static protocol is `disabled` there. The route was gone for 40 to 94 ms, until `ferry announce` enabled it again.

`ferry announce` now also writes the state to a file that the protocol includes. Enabling it in the recipe instead would announce a switch that is not ready. A route in the kernel's table would need `CAP_NET_ADMIN` in the announcer.

## Tests
- `a_reload_of_bird_neither_withdraws_a_ready_switch_nor_announces_another` in `crates/ferry/tests/commands/tunnel.rs`
