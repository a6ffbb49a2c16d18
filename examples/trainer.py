"""A Hugging Face Trainer script that knows nothing of the audit. To audit it:

torchrun --nproc-per-node 3 -m replayaudit.launch THIS_FILE OUTPUT_DIR
"""

import sys

import torch
from tiny import STEPS, TEXT
from transformers import LlamaConfig, LlamaForCausalLM, Trainer, TrainingArguments, set_seed

set_seed(0)
sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2}
config = LlamaConfig(
    vocab_size=128, num_hidden_layers=1, attention_dropout=0.1, tie_word_embeddings=True, **sizes
)
texts = [{"input_ids": tokens, "labels": tokens} for tokens in TEXT.unfold(0, 16, 13)]
arguments = TrainingArguments(
    output_dir=sys.argv[1],
    max_steps=STEPS,
    learning_rate=3e-3,
    per_device_train_batch_size=2,
    gradient_accumulation_steps=2,
    logging_steps=1,
    save_steps=3,
    save_total_limit=1,
    use_cpu=not torch.cuda.is_available(),
)
trainer = Trainer(LlamaForCausalLM(config), arguments, train_dataset=texts)
trainer.train()
trainer.save_model()
