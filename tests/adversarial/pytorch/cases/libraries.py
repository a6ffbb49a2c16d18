"""Pipeline schedules and models as their libraries give them."""

import tempfile

import torch
from safetensors.torch import save_file
from torch import nn
from torch.distributed import pipelining
from transformers import LlamaConfig, LlamaForCausalLM

from .faulty_chips import HiddenFlipAfterRestart, NamedOnlyBySamples, ReplicaErrsInFirstUpdate
from .job import Flip, Job
from .same_bits import Same


class OneForwardOneBackward(Same):
    def build(self):
        places = self.places()
        parts = {f"stage{i}": nn.Sequential(nn.Linear(16, 16), nn.Dropout()) for i in places}
        self.model, count = nn.ModuleDict(parts), len(places) * self.ranks
        cpu = torch.device("cpu")
        stages = [pipelining.PipelineStage(parts[f"stage{i}"], i, count, cpu) for i in places]
        self.schedule = self.scheduled(stages)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01)
        return self.model, self.optimizer

    def places(self):
        return [self.rank]

    def scheduled(self, stages):
        return pipelining.Schedule1F1B(stages[0], 4, nn.functional.mse_loss)

    def gradient(self, batch):
        self.schedule.step(*[batch] * (self.rank == 0), target=batch)


class ZeroBubble(OneForwardOneBackward):
    def places(self):
        return [self.rank, self.rank + self.ranks]

    def scheduled(self, stages):
        return pipelining.ScheduleInterleavedZeroBubble(stages, 4, nn.functional.mse_loss)


class HiddenFlipInZeroBubble(NamedOnlyBySamples, HiddenFlipAfterRestart, ZeroBubble):
    pass


class Pretrained(Same):
    def layers(self):
        sizes = {"hidden_size": 16, "intermediate_size": 32, "num_attention_heads": 2}
        config = LlamaConfig(vocab_size=64, num_hidden_layers=1, **sizes)
        with tempfile.TemporaryDirectory() as folder:
            config.to_json_file(f"{folder}/config.json")
            save_file(LlamaForCausalLM(config).state_dict(), f"{folder}/model.safetensors")
            model = LlamaForCausalLM.from_pretrained(folder).train()
        model.gradient_checkpointing_enable()
        return model

    def batch(self):
        return (Job.batch(self).abs() * 9).long()

    def gradient(self, batch):
        with torch.autocast("cpu", torch.bfloat16):
            loss = self.model(batch, labels=batch).loss
        loss.backward()


class PretrainedReplicaErrsInUpdate(ReplicaErrsInFirstUpdate, Pretrained):
    """As loaded, the weights are mapped from a file, and then an update names nobody."""

    at = 4

    def layers(self):
        model = super().layers()
        for each in model.parameters():
            each.data = each.data.clone()
        return model


class HiddenFlipInPretrained(HiddenFlipAfterRestart, Pretrained):
    def fault(self, step, during):
        if (self.host, step, during) == ("r2", 5, "train"):
            return Flip("sum", 22)
