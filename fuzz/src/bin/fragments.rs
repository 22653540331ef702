//! libFuzzer's entry to [`ferry_fuzz::FRAGMENTS`].

#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| ferry_fuzz::FRAGMENTS.feed(input));
