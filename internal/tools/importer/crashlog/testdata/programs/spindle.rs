use std::hint::black_box;

#[inline(never)]
fn rows(b: Vec<u8>) -> Box<dyn Fn(usize) -> u8> {
    Box::new(move |i| b[i] ^ 1)
}

#[inline(never)]
fn routes(b: Vec<u8>, c: Vec<u8>) -> [Box<dyn Fn(usize) -> u8>; 2] {
    let get = Box::new(move |i: usize| b[i] ^ 2);
    let next = Box::new(move |i: usize| c[i + 1] ^ 3);
    [get, next]
}

#[inline(never)]
fn at(b: &[u8], i: usize) -> u8 {
    b[i] ^ 4
}

fn main() {
    let n: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    let got = match n {
        1 => black_box(rows(vec![]))(n),
        2 | 3 => black_box(routes(vec![], vec![]))[n - 2](n),
        _ => at(black_box(&[]), n),
    };
    println!("{got}");
}
