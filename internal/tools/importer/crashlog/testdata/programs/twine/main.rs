mod decode;
mod png;

use decode::{Decode, Sum};
use std::hint::black_box;
use std::sync::{mpsc, Mutex};
use std::thread;

#[inline(never)]
fn header(i: usize) -> u8 {
    black_box(&[0u8][..])[i] ^ 1
}

#[inline(never)]
fn palette(i: usize) -> u8 {
    black_box(&[0u8][..])[i] ^ 2
}

fn main() {
    let n: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    let read = if n % 2 == 1 { header } else { palette };
    let (lock, (send, receive)) = (Mutex::new(0), mpsc::channel());
    match n {
        1 | 2 => thread::scope(|s| drop(s.spawn(|| read(n)))),
        3 | 4 => drop(thread::spawn(move || read(n)).join().expect("the worker failed")),
        5 | 6 => {
            thread::scope(|s| drop(s.spawn(|| lock.lock().map(|mut held| *held = read(n)).is_ok()).join()));
            drop(lock.lock().unwrap());
        }
        7 | 8 => {
            thread::spawn(move || send.send(read(n)));
            receive.recv().unwrap();
        }
        9 => println!("{}", png::Png.width(n)),
        10 => println!("{}", png::Png.sum(n)),
        _ => println!("{}", black_box([&png::Png as &dyn Decode, &png::Gif])[n - 11].depth(n)),
    }
}
