"""A script for Hugging Face's `Trainer`. It knows nothing of the audit."""

from collections.abc import Iterator
from typing import Any

import parts
import torch
import transformers
from parts import OPTIONS, OUTPUT
from transformers.trainer_utils import get_last_checkpoint


class Progress(transformers.TrainerCallback):
    def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        parts.note_step(state.global_step, model.parameters())


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self) -> Iterator[dict[str, torch.Tensor]]:
        return iter(rows(parts.texts(4 * len(parts.TRAINING), 1)))


def rows(texts: torch.Tensor) -> list[dict[str, torch.Tensor]]:
    return [{"input_ids": each, "labels": each} for each in texts]


def accuracy(found: Any) -> dict[str, float]:
    return {"accuracy": (found.predictions.argmax(-1) == found.label_ids).mean()}


transformers.set_seed(0)
loader, callback = OPTIONS["loader"], OPTIONS["callback"]
config = transformers.LlamaConfig(
    vocab_size=parts.WORDS,
    hidden_size=parts.WIDTH,
    intermediate_size=2 * parts.WIDTH,
    num_hidden_layers=1,
    num_attention_heads=2,
    attention_dropout=OPTIONS["dropout"],
)
model = transformers.LlamaForCausalLM(config)
if OPTIONS["model"] == "lora":
    import peft

    lora = peft.LoraConfig(task_type="CAUSAL_LM", lora_dropout=OPTIONS["dropout"])
    model = peft.get_peft_model(model, lora)
evaluations = {
    "no": {},
    "steps": {"eval_strategy": "steps", "eval_steps": 2},
    "epoch": {"eval_strategy": "epoch"},
    "on start": {"eval_strategy": "steps", "eval_steps": 3, "eval_on_start": True},
    "delayed": {"eval_strategy": "steps", "eval_steps": 1, "eval_delay": 5},
}
saves = {
    "2 steps": {"save_steps": 2},
    "3 steps": {"save_steps": 3},
    "epoch": {"save_strategy": "epoch"},
}
arguments = transformers.TrainingArguments(
    OUTPUT,
    num_train_epochs=3,
    max_steps=parts.STEPS - 1 if OPTIONS["length"] == "steps" or loader == "iterable" else -1,
    per_device_train_batch_size=parts.BATCH,
    gradient_accumulation_steps=OPTIONS["accumulate"],
    max_grad_norm=OPTIONS["clip"],
    learning_rate=3e-3,
    lr_scheduler_type=OPTIONS["schedule"],
    lr_scheduler_kwargs={"patience": 0} if "plateau" in OPTIONS["schedule"] else {},
    warmup_steps=2,
    optim=OPTIONS["optimizer"],
    gradient_checkpointing=OPTIONS["model"] == "recomputed",
    bf16=OPTIONS["model"] == "bf16",
    dataloader_num_workers=int(loader in ("workers", "persistent")),
    dataloader_persistent_workers=loader == "persistent",
    dataloader_drop_last=loader == "drop last",
    per_device_eval_batch_size=parts.BATCH,
    metric_for_best_model="loss" if "stopping" in callback else None,
    restore_callback_states_from_checkpoint="restored" in callback,
    include_num_input_tokens_seen="all" if callback == "token counts" else "no",
    use_cpu=True,
    report_to=[],
    disable_tqdm=True,
    **evaluations[OPTIONS["evaluate"]] | saves[OPTIONS["save"]],
)
spare = rows(parts.HELD_OUT[:1]) * (loader == "drop last")
trainer = transformers.Trainer(
    model,
    arguments,
    train_dataset=Stream() if loader == "iterable" else rows(parts.TRAINING) + spare,
    eval_dataset=rows(parts.HELD_OUT),
    compute_metrics=accuracy if callback == "metrics" else None,
    # It counts each evaluation against its patience, which lasts.
    callbacks=[Progress()] + [transformers.EarlyStoppingCallback(99, 9)] * ("stopping" in callback),
)
trainer.train(get_last_checkpoint(OUTPUT))
