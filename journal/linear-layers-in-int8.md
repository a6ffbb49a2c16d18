# Linear layers in int8

**The problem.** A peer can certify a step cheaply only if it need not multiply again, and only integer products can be
checked exactly. So an unmodified model needs integer linear layers. `docs/int8.md` at 9d861bf has the recipe and the tables.

## Why not torchao's

We read `Int8MixedPrecisionTrainingConfig` in torchao 0.18, and ran its module swap once, unaudited.

- Wherever Triton is installed, its product is a Triton kernel that scales and rounds the sums before storing them. The
  integers never reach memory, so there is nothing to check exactly.
- It converts `nn.Linear` alone, and the experts of `transformers` are three-dimensional parameters.
- It rounds six operands for three products, and saves the floating-point input. We round four.
- It does not guard against oneDNN's clipping or an overflowing sum, and it lives under `prototype`.

## Rounding each operand once

Scales cannot vary along a sum, which seems to force a second rounding of X and W, by columns, for the backward pass. But
their row scales can be multiplied into the gradient before that is rounded. The backward pass then uses the very
integers of the forward one. The gradient could be rounded once too, with one scale for the whole tensor; we did not try
that, since tokens' gradients differ by orders of magnitude.

Two things were left out:

- **Keeping rounded weights across micro-batches.** It saves at most 2% of the products' time when compiled, cannot work where
  FSDP2 gathers the weights anew, and a cache that outlived a gradient would make its second run depend on the first.
- **Rounding weights again in the backward pass,** so that FSDP2 need not keep them. It worked eagerly. Compiled, the
  partitioner merged the two roundings and kept six of a layer's seven matrices anyway. Activation checkpointing does the job.

## Learning

The plain recipe ended +0.30%, +1.23% and -0.82% from bfloat16, so one pair missed the limit of 1%. We guessed that any change of
arithmetic would scatter so. Wrong: float32 stayed within 0.2% of bfloat16. We then tried one remedy, a Hadamard rotation of
16 features, which gave -0.07%, +0.58% and -0.67%. It is an option and not the default, because its cost is unmeasured,
and because three pairs are too few to show that it is better. [Three more seeds, and its cost](making-the-peer-cheap.md#rotation), came later.

## What failed

- The probe for oneDNN's clipping first ran at import. That started OpenMP's threads, and every process forked afterwards hung.
- Only the *right* operand may be the small one without VNNI, and with a single row even that was wrong. Padding to the 17 rows that CUDA
  needs avoids that kernel.
- DTensor has no rule for `_int_mm`. Each rank now rounds and multiplies its own part, which also needs no collective for the scales.

## Making the audit cheaper

| what | before | after |
|---|---|---|
| the exact check at 4,096 × 8,192 × 8,192, one core (23c99a4) | 59 ms, 6.4% of the product | 35 ms, 3.6% |
| moving products to the peer, one connection (ea0cec9) | 0.25 GB/s, 4.1 processor seconds a GB | 1.6 GB/s, 0.64; 4.2 GB/s on four |

The check was bound by 64-bit multiplications. For 64 million int8 values, by rows and by columns, it took 30 and 24 ms.
`_int_mm` with the key cut into bytes took 14 and 22 at best. VNNI by hand takes 11 and 15, and just reading them 5 to 7.

At width 8,192 a rank's products are 12 GB a step. The side channel copied them several times and signed them, on one thread. They now
go straight into the peer's tensor, over as many connections as it has threads. Products are not signed, since the exact
check has a secret key. All else still is: a forger who matched a message's fingerprint could otherwise turn the peer against a healthy chip.

One run of the benchmark showed the audited job's memory falling from 12.5 to 4.9 GB for no reason. A job on two hosts had stopped
getting a peer by default, so we had timed the screen. The benchmark now asks for the peer.

With the peer, at width 4,096, the audit then still tripled a step. The products' check was the smallest part of that. [The next gains](making-the-peer-cheap.md) seemed to be
to overlap the ordered sums with the backward pass, and to stop zeroing, fingerprinting and copying buffers that a compiled kernel overwrites whole.
