# A lossy link between sites

## The problem

The lab must keep up with 80 ms and 1% loss between two sites. On [real machines](../measurements/real-machines.md) it did, but their packets were up to
60,000 bytes long, so 1% of them was few losses. With 1,500-byte packets the usual model of loss-based congestion control gives one
connection about 0.2 MB a second, and each tree link needs 0.93. At first we only wrote that down as a limit, with a sysctl to set.

## Options

Measured with 24 nodes on one machine at 1,333 claims a second, in two halves joined by a delay line on tun devices.

| Option | Outcome |
| --- | --- |
| Cubic, the usual default | Falls ever further behind; p99 of 3.5 to 7.8 s. |
| **Ask for BBR on each peer socket** (f06ff12) | Keeps up; p99 of 240 to 278 ms at 7fe54a3. It costs [no CPU](publishing-under-load.md) on loopback. |
| Several connections for each link | Not built. Claims would arrive out of order, and go through the pool. |
| A tree that knows about sites | Not built. One link would still cross, and carry every claim. |

BBR is one socket option, and needs no operator where the kernel offers it. Where it does not, the socket stays as it was; the
node does not say so, and the operator's guide names the module.

## Wrong guess

That a passing run on real machines had settled it. The size of their packets had hidden the fault.

Topic: Spreading claims
