"""The `skerry` command. Subcommand NAME is `skerry.cli.NAME.command`, imported only when it is used."""

import importlib
from typing import Any

import click

from skerry.errors import BadInput, RunFailed, exit_status

COMMANDS = {
    "demo": "Run a small fleet here, kill a site, and check each promise.",
    "init": "Write a working project to edit.",
    "plan": "Show bytes, timeline and quorum before any byte is spent.",
    "forecast": "Simulate the plan's learning, beside centralized training.",
    "local": "Rehearse a fleet on this machine.",
    "rehearse": "Try a few budgets, and plot accuracy against cost.",
    "baseline": "Train the same model on the pooled data.",
    "provision": "Write a bundle for each site, and one for the observer.",
    "doctor": "Check a site's data, model, disk, clock and peers.",
    "node": "Run one site, and resume if it ran before.",
    "status": "Show where a site, or the whole fleet, stands.",
    "watch": "Show the fleet on a page that keeps itself up to date.",
    "pause": "Stop the fleet's work, traffic and clock.",
    "resume": "Let a paused run go on.",
    "extend": "Give a live run more time or bytes.",
    "finish": "End training now, and merge.",
    "fetch": "Download the final model and the sites' summaries.",
    "verify": "Check a final model, or every promise of a run.",
    "report": "Write a run's report as one HTML page.",
    "salvage": "Start a new run from the checkpoints of a stuck one.",
}


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        command: click.Command = importlib.import_module(f"skerry.cli.{cmd_name}").command
        return command

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        if args[0] not in COMMANDS and not ctx.resilient_parsing:
            from skerry.fleet.schema import suggest  # slow to import

            ctx.fail(f'there is no command "{args[0]}"; {suggest(args[0], COMMANDS)}')
        return super().resolve_command(ctx, args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl(list(COMMANDS.items()))

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click ends quietly when the reader of our output has gone
        except (BadInput, RunFailed, OSError) as error:
            click.echo(f"skerry: {error}", err=True)
            ctx.exit(exit_status(error))


@click.group(cls=_Commands, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100})
@click.version_option(package_name="skerry")
def main() -> None:
    """Train one model across many sites over slow, metered links, with no server."""
