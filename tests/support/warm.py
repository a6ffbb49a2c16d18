"""What the fork server imports, once, so that the ranks that it forks need not.

Megatron-Core is missing, as its tests must prepare PyTorch for it first. So are the frameworks'
own trainers: the launcher has to meet their import, as it does in a real job.
"""

import gc
import importlib
import importlib.util

ALWAYS = """
    pytest replayaudit.standin.llama_worker torch.distributed.pipelining torch._inductor.compile_fx
    transformers.models.llama.modeling_llama transformers.models.mixtral.modeling_mixtral
"""
#: What the frameworks import in their turn, where `make test-frameworks` has installed it.
IF_INSTALLED = "datasets grain openai peft tensorboard torchmetrics"

gc.disable()
for name in [*ALWAYS.split(), *filter(importlib.util.find_spec, IF_INSTALLED.split())]:
    importlib.import_module(name)
# Otherwise each rank's collections walk a million objects, and copy every page that holds one.
gc.freeze()
gc.enable()
