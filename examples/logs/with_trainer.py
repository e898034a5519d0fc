"""skerry local fleet.toml --out run --loop 'python with_trainer.py {bundle} {index}'"""

import sys

import task
from transformers import Trainer, TrainingArguments

from skerry.frameworks.transformers import train

bundle, index = sys.argv[1], int(sys.argv[2])
arguments = TrainingArguments(
    f"{bundle}/trainer",
    learning_rate=3e-3,
    per_device_train_batch_size=32,
    seed=index,
    logging_steps=16,
    save_strategy="no",
    disable_tqdm=True,
)
trainer = Trainer(task.build_model(), arguments, train_dataset=task.site_rows(index))
train(bundle, trainer)
trainer.save_model()
trainer.save_state()
