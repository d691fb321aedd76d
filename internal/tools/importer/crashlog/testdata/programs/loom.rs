// Each argument names a bug.
#![feature(stmt_expr_attributes)]
use std::hint::black_box;
struct Warp(Vec<u8>);
struct Weft<T>(Vec<T>);
trait Thread { fn pull(&self, n: usize) -> u8; }
impl Warp { #[inline(never)] fn at(&self, n: usize) -> u8 { self.0[n] } }
impl<T: Copy> Weft<T> { #[inline(never)] fn at(&self, n: usize) -> T { self.0[n] } }
impl Thread for Warp { #[inline(never)] fn pull(&self, n: usize) -> u8 { unsafe { *self.0.as_ptr().add(n) } } }
#[inline(never)] fn knot(text: &str) -> u8 { text.parse().unwrap() }
#[inline(never)] fn spool(n: usize) { std::mem::forget(black_box(Vec::<u64>::with_capacity(n))); }
#[inline(never)] fn dye(n: usize) -> u8 { let v = vec![1u8; n]; let p = black_box(v.as_ptr()); drop(v); let read = #[inline(never)] || unsafe { *p }; black_box(read()) }
fn main() {
    let bug = std::env::args().last().unwrap();
    let n = black_box(4);
    black_box(match bug.as_str() {
        "warp" => Warp(vec![0; n]).at(n),
        "weft" => Weft(vec![0; n]).at(n),
        "pull" => Warp(vec![0; n]).pull(n),
        "unwrap" => knot(&bug),
        "closure" => dye(n),
        _ => { spool(n); 0 }
    });
}
