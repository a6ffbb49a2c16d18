# An independent review of reruns, time-outs and restarts

It tried ordinary scripts against [the rule for reruns](reruns-only-if-undoable.md), and read the rules for unclear starts, loaders, URLs and typed input. Nothing ran on a GPU.

## Mended

| found | cause |
|---|---|
| A marked function that read an OmegaConf value with `${...}` was refused in step 1. It had trained at 325464a1 | The parser holds `sys.stdout`, so its 4,000 objects counted as a file's, which are only watched. The console no longer counts, and that parser is left out as a cache |
| One that read a Pydantic setting lost its reruns | The walk came upon `pydantic_core`'s class of errors. FlashAttention 3 joined the list with it, untried |
| A new Lightning experiment that failed before `fit` passed for a restart on torchrun's retry, and would have got the last one's weights | Both jobs are called `none`, and only a refusal took that name's note away. Such a job now goes by torchrun's folder of logs. Two with one fixed `--rdzv-id` still look alike |

## Open

A healthy job is refused if state that is only watched first changes in a rerun, and no picture from before the first run has it. Either the first run made that object, or a thread wrote it while an outlier was run again.
To put the second down to the thread would be unsound, since a function may count its own outliers there. To put the first sample off by one step should mend the first; that was not tried.

## Held

- Reruns were kept by 15 architectures of Transformers, LoRA, DoRA and prefixes, a tokenizer, TorchMetrics, Loguru, Accelerate, einops, NumPy's generators, a read-only `memmap` and loaders with workers.
  So they were by `Trainer` with TensorBoard and `datasets`, and by Lightning with two loggers and five callbacks. OmegaConf's hyperparameters are certified as before.
- As the rule says, a method loses them if it changes an object that holds an open file, or if its object holds a `datasets` table or a queue, even one that it never uses.
- A Llama with autocast, a `GradScaler` and tqdm kept its bits, with and without reruns, eager or compiled by `aot_eager`. A stuck `silu_backward` was named in its step either way.
- Of PyTorch's own operators in a CUDA build, only four in `_native_aot` count as foreign. By reading, Triton, cuDNN and NCCL do not, but Transformer Engine, Apex, bitsandbytes and kernels from the Hub do.
- A group's timeout of 365 days works. DDP's `static_graph` is always refused, so its unknown order of buckets does no harm.

## The cost of the rules in a sound step

A Llama of width 128 with 4 layers, on 2 ranks. The machine was overloaded, so trust the calls. Times are the training thread's processor time, the median step of each of three alternating runs.

| | calls at 325464a1 | now | ms at 325464a1 | now |
|---|---|---|---|---|
| DDP | 206,253 | 208,647 (+1.2%) | 217, 219, 231 | 199, 248, 209 |
| FSDP2 | 245,233 | 253,441 (+3.3%) | 313, 270, 300 | 303, 313, 312 |
