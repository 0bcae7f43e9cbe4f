"""The start page refuses a form that makes no sense, and goes on.

The form's "join" is 400,000 nested lists, which is within its 1 MB. The control nests 10.
"""

import re
import time
from urllib.error import HTTPError
from urllib.request import urlopen

from basics import given, soon, text_of


def story(r, control):
    program = r.spawn("a", "start", "--listen", "127.0.0.1:0", "--no-port-mapping")
    page = given(soon(lambda: re.search(r"http://127.0.0.1\S+", text_of("a.txt"))), "there is no start page")[0]
    depth = 10 if control else 400_000
    try:
        answer = urlopen(page + "form", b'{"join":' + b"[" * depth + b"]" * depth + b"}", 10).status
    except HTTPError as error:
        answer = error.code
    except OSError as error:
        answer = type(error).__name__
    time.sleep(1)
    ended = program.poll()
    return ended is not None, f"{answer}; the program " + ("goes on" if ended is None else f"ended with status {ended}")
