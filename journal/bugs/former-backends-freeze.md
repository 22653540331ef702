+++
status = "mended"
+++

# former-backends-freeze: one change of backends froze every node for seconds

## How it showed

In an independent test one `ferry config --set` gave new addresses to the 8 backends of each of 2,000 VIPs. Unrelated packets waited 5 s. With 4,096 VIPs they waited 16 to 19 s, two instances were fenced, and about 10,000 unrelated connections were reset.

## Cause

The table keeps 2,048 entries for backends that have left a UDP VIP. Beyond that it counted all entries, merged the largest group, and began again. That is quadratic, and every coordinator and packet thread did it.

## Fix

It counts once, sorts the groups, and merges the largest in one pass. The result is the same as before, entry for entry, so old and new builds agree on the table's digest.

## Cost

None.

## Tests

- `one_pass_gives_what_merging_the_largest_group_again_and_again_does` in `crates/wire/src/vip/former_backends/tests.rs`. It pins the result, and does not count the work
