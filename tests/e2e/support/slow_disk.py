"""A disk that is slow for some files, by strace."""
import contextlib
import os
import pathlib
import re
import signal

from routers import wait_for


@contextlib.contextmanager
def slow_disk(router, seconds, *paths):
    """Starts the router. Within the block, each call that names one of the paths takes that long."""
    router.launch(wrapper=["strace", "--daemonize", "--follow-forks", "--output=/dev/null", "--trace=%file",
                           *(f"--trace-path={path}" for path in paths),
                           f"--inject=%file:delay_enter={seconds}s"])
    status = pathlib.Path(f"/proc/{router.process.pid}/status")
    tracer = wait_for(lambda: int(re.search(r"TracerPid:\s*(\d+)", status.read_text())[1]), "strace")
    try:
        router.wait_until_answering()
        yield
    finally:
        os.kill(tracer, signal.SIGKILL)
