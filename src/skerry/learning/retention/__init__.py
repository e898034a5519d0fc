"""Keeps what the parent knew of a class or flag that has few rows in this run, or none: journal/forgetting.md.

Training unlearns such a class within a few hundred steps, since every row says that it is not there. Rows of it may
exist nowhere any more, so sites make stand-ins from the parent itself, and match the parent on those.

census     which classes have become scarce in the fleet
odds       a model's outputs as the log odds of each class
codes      where a row's codes become numbers that can be moved
twin       runs the parent or the site's weights, without touching the site's own model
made_rows  moves real rows until the parent takes them for a scarce class
mistakes   what this run's rows show of the parent's false alarms and misses
matching   the loss that holds the model to the parent
keeper     adds its gradient to a task's or a loop's
"""
