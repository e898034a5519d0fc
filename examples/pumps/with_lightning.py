"""skerry local fleet.toml --out run --loop 'python with_lightning.py'"""

import sys

import lightning
import task
import torch

from skerry.frameworks.lightning import fit


class Pumps(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = task.build_model()

    def training_step(self, batch):
        loss = torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])
        self.log_dict({"loss": loss, "rate": self.optimizers().param_groups[0]["lr"]})
        return loss

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), 3e-3)
        return [optimizer], [torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, self.trainer.max_epochs)]


bundle, module = sys.argv[1], Pumps()
trainer = lightning.Trainer(
    max_epochs=5, devices=1, default_root_dir=bundle, enable_checkpointing=False, enable_progress_bar=False
)
fit(bundle, trainer, module, task.loader(), model=module.net)
torch.save(module.net.state_dict(), f"{bundle}/net.pt")
