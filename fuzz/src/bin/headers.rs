//! libFuzzer's entry to [`ferry_fuzz::HEADERS`].

#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| ferry_fuzz::HEADERS.feed(input));
