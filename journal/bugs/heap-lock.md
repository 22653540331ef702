+++
status = "mended"
+++

# heap-lock: the allocator could have waited for its own lock

Found by an independent review of the unsafe code. No run had shown it.

## Cause

A worker's allocator takes a lock for each block that is aligned to a cache line. Only a comment forbade allocating such a block under that lock, and a dependency could have begun to. The worker would then have hung.

## Fix

A thread has no heap of its own while it holds the lock, so such a block comes from the system. A dependency's aligned blocks elsewhere still go into the worker's pages. That is safe, and at worst keeps a page from being given back.

## Cost

Two writes to a thread's variable for each lock.

## Tests

- `an_aligned_block_may_be_allocated_and_freed_under_the_heaps_own_lock` in `crates/node/src/sys/table_heap/tests.rs`
