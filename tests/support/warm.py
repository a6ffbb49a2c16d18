"""What the fork server imports, once, so that the ranks that it forks need not.

Megatron-Core is missing, as its tests must prepare PyTorch for it first. So are the frameworks'
own trainers: the launcher has to meet their import, as it does in a real job.
"""

import gc
import importlib
import importlib.util
import sys

ALWAYS = """
    pytest replayaudit.standin.llama_worker torch.distributed.pipelining torch._inductor.compile_fx
    transformers.models.llama.modeling_llama transformers.models.mixtral.modeling_mixtral
    numpy.ma torch.utils.cpp_extension
"""
#: What the frameworks import in their turn, where `make test-frameworks` has installed it.
IF_INSTALLED = "datasets grain openai peft tensorboard torchmetrics"

gc.disable()
for name in [*ALWAYS.split(), *filter(importlib.util.find_spec, IF_INSTALLED.split())]:
    importlib.import_module(name)
torch, internals = sys.modules["torch"], sys.modules["replayaudit.torch.internals"]


def _own_kernels():
    aten = {each for each in torch.library._impls if each.startswith("aten/")}
    return aten, set(torch.ops.loaded_libraries)


def keep_the_list_of_kernels():
    """Spares a rank its reading of PyTorch's kernels, if its tests have only added operators."""
    if _own_kernels() == _READ_WITH:
        internals._replaced = {internals._registrations(): _REPLACED}


_READ_WITH, _REPLACED = _own_kernels(), internals.replaced_kernels()
# Otherwise each rank's collections walk a million objects, and copy every page that holds one.
gc.freeze()
gc.enable()
