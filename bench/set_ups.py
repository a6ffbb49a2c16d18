"""The jobs that frameworks.py times. Each trains one Llama-like layer with Adam."""

import json
import os
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path

WORDS, HEAD_WIDTH = 2048, 128
MICRO_BATCHES, SEQUENCES, LENGTH = 2, 2, 512  # 2,048 tokens for each replica in each step
#: Without these instructions bfloat16 is many times slower than float32, and would hide the audit.
NARROW = os.environ.get("NARROW") or (
    "bfloat16" if "avx512_bf16" in Path("/proc/cpuinfo").read_text() else "float32"
)


def ranks():
    return int(os.environ["WORLD_SIZE"])


def texts(count, length=LENGTH, seed=0):
    import torch

    return torch.randint(WORDS, (count, length), generator=torch.Generator().manual_seed(seed))


def llama(width):
    import transformers

    transformers.set_seed(0)
    config = transformers.LlamaConfig(
        vocab_size=WORDS,
        num_hidden_layers=1,
        hidden_size=width,
        intermediate_size=width * 7 // 2,
        num_attention_heads=width // HEAD_WIDTH,
    )
    return transformers.LlamaForCausalLM(config)


def trainer(width, steps, output, **others):
    """DDP in float32."""
    import transformers

    arguments = transformers.TrainingArguments(
        output_dir=str(output),
        max_steps=steps,
        per_device_train_batch_size=SEQUENCES,
        gradient_accumulation_steps=MICRO_BATCHES,
        logging_steps=1,
        save_strategy="no",
        **{"use_cpu": True} | others,
    )
    data = [{"input_ids": each, "labels": each} for each in texts(4096)]
    transformers.Trainer(llama(width), arguments, train_dataset=data).train()


def trainer_deepspeed(width, steps, output):
    """ZeRO 2 in float32."""
    from accelerate import DistributedType, PartialState
    from transformers import Trainer

    # ZeRO updates each group of weights by itself, and a turn must end once in a step.
    Trainer.get_decay_parameter_names = lambda _, model: dict(model.named_parameters())
    # Accelerate finds no backend for DeepSpeed without a GPU.
    PartialState._prepare_backend = lambda *_: ("gloo", DistributedType.MULTI_CPU)
    names = "train_micro_batch_size_per_gpu", "gradient_accumulation_steps", "gradient_clipping"
    zero = {"zero_optimization": {"stage": 2, "reduce_bucket_size": 8 * width * width}}
    trainer(width, steps, output, use_cpu=False, deepspeed=dict.fromkeys(names, "auto") | zero)


def accelerate(width, steps, output):
    """DDP in float32."""
    import torch
    from accelerate import Accelerator

    accelerator = Accelerator(
        cpu=True, gradient_accumulation_steps=MICRO_BATCHES, project_dir=output
    )
    model = llama(width)
    model, optimizer = accelerator.prepare(model, torch.optim.AdamW(model.parameters(), lr=1e-4))
    for tokens in own_texts(steps):
        with accelerator.accumulate(model):
            accelerator.backward(model(tokens, labels=tokens).loss)
            if accelerator.sync_gradients:
                accelerator.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
    accelerator.end_training()


def lightning(width, steps, output):
    """DDP in float32."""
    import torch
    from lightning import LightningModule, Trainer

    class LanguageModel(LightningModule):
        def __init__(self):
            super().__init__()
            self.llama = llama(width)

        def training_step(self, tokens, index):
            return self.llama(tokens, labels=tokens).loss

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters(), lr=1e-4)

    Trainer(
        default_root_dir=output,
        accelerator="cpu",
        devices=ranks(),
        max_steps=steps,
        accumulate_grad_batches=MICRO_BATCHES,
        gradient_clip_val=1.0,
        enable_checkpointing=False,
    ).fit(LanguageModel(), torch.utils.data.DataLoader(texts(4096), batch_size=SEQUENCES))


def deepspeed(width, steps, output):
    """ZeRO 2 in `NARROW`."""
    from deepspeed import initialize

    model = llama(width)
    config = {
        "train_micro_batch_size_per_gpu": SEQUENCES,
        "gradient_accumulation_steps": MICRO_BATCHES,
        "gradient_clipping": 1.0,
        "bf16": {"enabled": NARROW == "bfloat16"},
        "zero_optimization": {"stage": 2, "reduce_bucket_size": 8 * width * width},
        "optimizer": {"type": "AdamW", "params": {"lr": 1e-4, "torch_adam": True}},
    }
    engine = initialize(model=model, model_parameters=model.parameters(), config=config)[0]
    engine.load_checkpoint(output)
    for tokens in own_texts(steps):
        engine.backward(engine(tokens, labels=tokens).loss)
        engine.step()


def titan(width, steps, output, train=None, context=1):
    """FSDP2 in `NARROW`: the tests' recipe, with a wider model."""
    import titan_on_cpu

    titan_on_cpu.padded = partial(titan_on_cpu.padded, rows=SEQUENCES * LENGTH // context)
    titan_on_cpu.patch()
    from torchtitan.models.common.attention.cp_attention import UlyssesVarlenInnerAttention
    from torchtitan.models.llama3 import flavors
    from torchtitan.train import main
    from torchtitan.trainer import Trainer

    Trainer.train = train or Trainer.train
    file = output / f"texts-{os.environ['RANK']}.jsonl"
    documents = ("".join(chr(32 + n % 95) for n in row) for row in texts(512, LENGTH - 1).tolist())
    file.write_text("\n".join(json.dumps({"text": each}) for each in documents))
    os.environ["TEXTS"] = str(file)

    os.environ["RECIPE"] = json.dumps({"parallelism.context_parallel_degree": context})
    config = titan_on_cpu.llama()
    model, training = config.model, config.training
    model.dim, model.max_context_length, training.max_context_length = width, LENGTH, LENGTH
    model.tok_embeddings = replace(model.tok_embeddings, embedding_dim=width)
    model.norm = replace(model.norm, normalized_shape=width)
    model.lm_head = replace(model.lm_head, in_features=width)
    model.layers = flavors._build_llama3_layers(
        n_layers=1,
        dim=width,
        n_heads=width // HEAD_WIDTH,
        hidden_dim=width * 7 // 2,
        rope=replace(model.layers[0].attention.rope, dim=HEAD_WIDTH, max_context_length=LENGTH),
        attn_backend="varlen",
        enable_sp=config.parallelism.enable_sequence_parallel,
    )
    training.steps, config.checkpointer = steps, None
    training.mixed_precision_param = NARROW
    training.num_tokens_per_microbatch_per_dp_rank = SEQUENCES * LENGTH
    training.num_tokens_per_train_step = ranks() // context * MICRO_BATCHES * SEQUENCES * LENGTH
    config.debug.deterministic = False  # so that the audited job alone pays for determinism
    if context > 1:
        config = titan_on_cpu.with_attention(config, UlyssesVarlenInnerAttention)
    titan_on_cpu.wide = lambda: config
    sys.argv[1:] = "--module", "titan_on_cpu", "--config", "wide", "--output-dir", str(output)
    main()


def megatron(width, steps, output, train=None, overlaps=False, context=1):
    """Its DDP and distributed optimizer in `NARROW`: the example, with a wider model."""
    import megatron_on_cpu

    megatron_on_cpu.patch()
    import megatron_gpt as example
    import torch

    layer = {
        "num_layers": 1,
        "hidden_size": width,
        "ffn_hidden_size": width * 7 // 2,
        "num_attention_heads": width // HEAD_WIDTH,
        "gated_linear_unit": True,
        "activation_func": torch.nn.functional.silu,
        "add_bias_linear": False,
    }
    changes = {"TransformerConfig": layer, "OptimizerConfig": {}}
    if NARROW == "float32":
        layer |= {"bf16": False, "params_dtype": torch.float32}
        changes["OptimizerConfig"]["bf16"], example.Float16Module = False, lambda _, model: model
    if overlaps:
        changes["OptimizerConfig"] |= (gathers := {"overlap_param_gather": True})
        sums = {"overlap_grad_reduce": True, "bucket_size": 4 * width * width}
        changes["DistributedDataParallelConfig"] = gathers | sums
    if context > 1:
        layer |= {"context_parallel_size": context, "cp_comm_type": "all_gather"}
    megatron_on_cpu.vary(vars(example), changes)
    example.DistributedDataParallel = train or example.DistributedDataParallel
    example.STEPS, example.LENGTH, example.WORDS = steps, LENGTH, WORDS
    example.SEQUENCES, example.SAVE_EVERY = SEQUENCES, steps + 1
    example.main(output)


def plain_loop(model, micro_batch, data, steps, output, deterministic=True):
    """A loop of one's own, under `Audit` if the job is audited."""
    import torch

    from replayaudit.torch import Audit

    def gradient(batches):
        for batch in batches:
            model.require_backward_grad_sync = batch is batches[-1]
            micro_batch(batch)

    optimizer, numbers = torch.optim.AdamW(model.parameters(), lr=1e-4), range(steps)
    if "REPLAYAUDIT_FOLDER" in os.environ:
        torch.use_deterministic_algorithms(deterministic)
        audit = Audit(model, optimizer, run="plain", folder=output / "audit")
        gradient, numbers = audit.gradient(gradient), audit.steps(steps)
    for _ in numbers:
        gradient([next(data) for _ in range(MICRO_BATCHES)])
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()


def own_texts(steps, length=LENGTH):
    data = texts(steps * MICRO_BATCHES * SEQUENCES, length, int(os.environ["RANK"]))
    return iter(data.split(SEQUENCES))


def llama_loop(model, steps, output, deterministic=True):
    def micro_batch(tokens):
        model(tokens, labels=tokens).loss.backward()

    plain_loop(model, micro_batch, own_texts(steps), steps, output, deterministic)


def plain_ddp(width, steps, output, compresses=False, deterministic=True):
    """DDP in float32."""
    import torch
    from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import bf16_compress_hook

    torch.distributed.init_process_group("gloo")
    model = torch.nn.parallel.DistributedDataParallel(llama(width))
    if compresses:
        model.register_comm_hook(None, bf16_compress_hook)
    llama_loop(model, steps, output, deterministic)


def numpy_product(left, right):
    import torch

    return torch.from_numpy(left.numpy() @ right.numpy())


def plain_declared(width, steps, output):
    """DDP in float32, whose linear layers multiply in another library."""
    import torch

    from replayaudit.torch import declare_kernel

    class Linear(torch.autograd.Function):
        @staticmethod
        def forward(context, x, weight):
            context.save_for_backward(x, weight)
            return numpy_product(x.detach(), weight.detach().T)

        @staticmethod
        def backward(context, dy):
            x, weight = (each.detach() for each in context.saved_tensors)
            return numpy_product(dy, weight), numpy_product(dy.T, x)

    def forward(layer, x):
        return Linear.apply(x.flatten(0, -2), layer.weight).unflatten(0, x.shape[:-1])

    torch.nn.Linear.forward = forward
    declare_kernel(__name__, "numpy_product", product=lambda left, right: (left, right, None))
    plain_ddp(width, steps, output)


def plain_fsdp(width, steps, output):
    """FSDP2 in `NARROW` with float32 shards, which is PyTorch's nearest to ZeRO."""
    import torch
    from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

    torch.distributed.init_process_group("gloo")
    mesh = torch.distributed.init_device_mesh("cpu", (ranks(),))
    policy = MixedPrecisionPolicy(getattr(torch, NARROW))
    llama_loop(fully_shard(llama(width), mesh=mesh, mp_policy=policy), steps, output)


def plain_titan(width, steps, output):
    """The model, sharded and compiled, and the data, as TorchTitan has prepared them."""

    def train(trainer):
        import torch

        engine, data = trainer.engine, trainer.microbatch_generator(trainer.dataloader)
        tokens = torch.tensor(ranks() * MICRO_BATCHES * SEQUENCES * LENGTH)

        def prepare(batch):
            counts = batch.routing_token_counts
            return engine._preprocess_microbatch_group([batch], global_routing_token_counts=counts)

        def micro_batch(batch):
            inputs, labels, model_kwargs, loss_kwargs = batch
            loss_kwargs = loss_kwargs | {"global_loss_token_counts": tokens}
            engine._non_pp_forward_backward_microbatch(
                inputs=inputs, labels=labels, model_kwargs=model_kwargs, loss_kwargs=loss_kwargs
            )

        plain_loop(engine.model_parts[0], micro_batch, map(prepare, data), steps, output)

    titan(width, steps, output, train)


def plain_megatron(width, steps, output):
    """Megatron's model in `NARROW`, under PyTorch's DDP."""

    def train(_config, _sums, half):
        import megatron_gpt as example
        import torch

        def micro_batch(tokens):
            example.forward_step(iter([tokens]), model)[0].mean().backward()

        model = torch.nn.parallel.DistributedDataParallel(half)
        plain_loop(model, micro_batch, own_texts(steps, LENGTH + 1), steps, output)
        sys.exit()

    megatron(width, steps, output, train)


#: Each job, after the plain loop on the same model. Those on 4 ranks have two to a sequence.
JOBS = {
    "plain_ddp": (3, plain_ddp),
    "plain_compressing": (3, partial(plain_ddp, compresses=True)),
    "plain_nondeterministic": (3, partial(plain_ddp, deterministic=False)),
    "plain_declared": (3, plain_declared),
    "trainer": (3, trainer),
    "trainer_deepspeed": (3, trainer_deepspeed),
    "accelerate": (3, accelerate),
    "lightning": (3, lightning),
    "plain_fsdp": (3, plain_fsdp),
    "deepspeed": (3, deepspeed),
    "plain_titan": (3, plain_titan),
    "titan": (3, titan),
    "titan_context": (4, partial(titan, context=2)),
    "plain_megatron": (3, plain_megatron),
    "megatron": (3, megatron),
    "megatron_overlap": (3, partial(megatron, overlaps=True)),
    "megatron_context": (4, partial(megatron, context=2)),
}
