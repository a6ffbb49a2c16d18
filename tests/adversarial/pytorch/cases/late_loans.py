"""Writable views that are taken when a storage has a seal but no copy-on-write flag.

No chip is faulty. One rank writes through its view, and not in step 1.
"""

import io

import torch

from .pointers import PointerTakenBeforeTheAudit


class ArrayTakenAfterASave(PointerTakenBeforeTheAudit):
    """The script saves its first weights, and keeps NumPy views of them for pruning."""

    def take(self, weight):
        torch.save(self.stage.state_dict(), io.BytesIO())
        self.array = weight.detach().numpy()

    def write(self):
        self.array[0] = 0


class ArrayTakenAfterALoad(ArrayTakenAfterASave):
    """`from_pretrained` and `save_pretrained` ask for addresses too."""

    def take(self, weight):
        import safetensors.torch

        safetensors.torch.save(self.stage.state_dict())
        self.array = weight.detach().numpy()


class ArrayTakenBetweenSteps(ArrayTakenAfterASave):
    """It takes the view, and then puts the weights back as they were, as after an evaluation."""

    def take(self, weight):
        pass

    def batch(self):
        if self.step == 3:
            self.array = self.stage[0].weight.detach().numpy()
            self.stage.load_state_dict({k: v.clone() for k, v in self.stage.state_dict().items()})
        return super().batch()


class PointerTakenBetweenSteps(PointerTakenBeforeTheAudit):
    def batch(self):
        if self.step == 3:
            super().take(self.stage[0].weight)
            self.stage.load_state_dict({k: v.clone() for k, v in self.stage.state_dict().items()})
        return super().batch()

    def take(self, weight):
        pass


class SharedAfterASave(ArrayTakenAfterASave):
    """Its weights are in shared memory, and are written through another mapping, as in Hogwild."""

    def take(self, weight):
        torch.save(self.stage.state_dict(), io.BytesIO())
        storage = weight.share_memory_().untyped_storage()
        self.array = torch.empty(0).set_(storage._new_shared_fd_cpu(*storage._share_fd_cpu_()))
        self.array = self.array.numpy()
