+++
status = "mended"
+++

# dear-one-source-port: a scan from one source port made each of its packets read thousands of records

## How it showed

In an independent test an outside host scanned 4,000 forwards from one port, at 30,000 packets a second. Under a fifth of a neighbour's packets passed.

## Cause

A balanced flow is indexed by its client's address and port alone, since both directions have those. So the scanner's 8,000 flows shared one chain of the index.

## Fix

A flow that would be the ninth with its hash is indexed under its two whole keys instead. A slot that has such flows looks there when the usual search fails. A search then reads about eight records at most.

Two entries for every balanced flow would have been simpler, and would have cost each ordinary connection another cache miss as it opens and as it ends.

## Cost

A new balanced flow counts the matching tags in the bucket that it is about to be written to. The flows that overflow do not take the fast path, which is itself unchanged.

## Tests

- `a_client_with_one_port_and_thousands_of_vips_makes_no_search_long` in `crates/flows/src/table/tests.rs`, which counts the candidates of each search
