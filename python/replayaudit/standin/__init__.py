"""Test workloads that stand in for a real training job, and fault injectors for their chips.

Drills, campaigns and benchmarks run them. The library never imports them. See scenarios/README.md.

- Starting a job: __main__.py, config.py and worker.py. local.py runs one in threads.
- The exact workload, a small autoencoder that is also a full example of `replayaudit.Job`:
  model.py, which joins the arithmetic (network.py, chip.py, scales.py, state.py, layout.py,
  data.py) to its self-check (checks.py). unaudited.py is its baseline.
- Its gradient exchange: exchange.py, over sockets (links.py) or `torch.distributed` (gloo.py).
- The PyTorch workload, an unmodified Llama: llama_worker.py and the other llama*.py.
- Faults: plan.py says when, and damage.py says how. injector.py and buffers.py apply them to the
  exact workload, and torch_injector.py and the other torch_*.py to any PyTorch job.
- Tools: rehearse.py injects a fault into a user's own script, and kernel_trials.py tests the
  audit's GPU kernels.
"""

import os

# A worker stands for one chip and gets one core. The BLAS reads this when NumPy is first imported.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
