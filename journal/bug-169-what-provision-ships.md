# Bug 169: `provision` shipped a key, and left out files and modules

Testers of 0.14.0 found four faults in how a task's files are gathered.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `files = ["*.pem"]` put a spare copy of the observer's key in every bundle | The search for keys knew the authority's and Nebula's, but not a machine's | An Ed25519 key is refused as PEM or DER. Any other private key may be a machine's with a password, so it travels only by its full name |
| With `task = "turbines"`, a listed loop reached no site and was not in the version | The code returned before it read `files` | The files count from the fleet file's folder, and go to `task/` |
| `from . import sizes` with a fallback crashed, and `from .sizes import` left the module out. So did `importlib` and `sys.path` | `modulefinder` only reads the source, and gives up on a name after one failure | See below |
| A syntax error gave 40 lines and status 1 | `modulefinder` compiled the task before anything loaded it | The task is loaded first. A module that only a site would import gets one line too |

## Which modules

- **Only what is in `sys.modules`** loses an import inside a function that runs only at a site, which 0.14.0 shipped.
- **An audit hook** would also see `runpy` and `exec`, but cannot be removed from a process. It was not tried.
- **Chosen:** what is loaded from the task's folder once `provision` has tried the task, and whatever the import statements of those files name. What was importable before the task was loaded is a library, even in a `.venv` beside it.

Less of the task runs after the start, so the run's record lists the modules that no statement names, and they stay in the version.
A module from a folder outside the task's cannot travel, and gets a warning. A file that is run without entering `sys.modules` still needs `files`.

**Cost:** a run under way whose task is a module, and which has `files`, gets a new version when it is provisioned again.

Tests, in `tests/ops/test_task_files.py`: `test_no_machines_key_reaches_another`, `test_files_go_with_a_task_that_is_an_installed_module`, `test_a_module_travels_however_the_task_loads_it` and `test_a_syntax_error_gets_one_line`.
