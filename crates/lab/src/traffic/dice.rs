//! Random numbers for the draws that every packet needs.

use rand::RngCore;

/// The generator wyrand. It takes a third of the instructions of the library's smallest, and one register.
#[derive(Clone, Copy)]
pub struct Dice(pub u64);

impl Dice {
    #[inline(always)]
    pub fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x2D35_8DCC_AA6C_78A5);
        let product = u128::from(self.0) * u128::from(self.0 ^ 0x8BB8_4B93_962E_ACC9);
        product as u64 ^ (product >> 64) as u64
    }
}

impl RngCore for Dice {
    #[inline(always)]
    fn next_u32(&mut self) -> u32 {
        self.roll() as u32
    }

    #[inline(always)]
    fn next_u64(&mut self) -> u64 {
        self.roll()
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        bytes.fill_with(|| self.roll() as u8);
    }
}
