use std::hint::black_box;

pub trait Decode {
    fn depth(&self, i: usize) -> u8;

    fn width(&self, i: usize) -> u8 {
        black_box(&[0u8][..])[i] ^ 3
    }
}

pub trait Sum {
    fn sum(&self, i: usize) -> u8;
}

impl<T: Decode> Sum for T {
    fn sum(&self, i: usize) -> u8 {
        black_box(&[0u8][..])[i] ^ 4
    }
}
