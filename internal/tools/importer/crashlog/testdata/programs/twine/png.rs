use crate::decode::Decode;
use std::hint::black_box;

pub struct Png;
pub struct Gif;

impl Decode for Png {
    fn depth(&self, i: usize) -> u8 {
        black_box(&[0u8][..])[i] ^ 5
    }
}

impl Decode for Gif {
    fn depth(&self, i: usize) -> u8 {
        black_box(&[0u8][..])[i] ^ 6
    }
}
