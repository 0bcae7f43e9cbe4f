"""A renewed certificate from elsewhere, whose fullchain.pem has no line end after its last line.

It is handed to packaging/certbot-hook, as docs/rollout.md says. The relay must take it up, or the hook must fail
and
leave the good file alone.
Control: the file ends with a line end.
"""

import os
import socket
import ssl
import subprocess

from basics import ROOT, NotSetUp, sh, soon


PEM = "/var/lib/tidemesh-relay/https.pem"


def story(r, control):
    r.cap = 0
    hook = ROOT / "packaging/certbot-hook"
    sh("mount -t tmpfs -o size=16m none /var/lib")
    sh("openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=authority -days 9")
    for name in ("first", "renewed"):
        sh(
            f"mkdir {name}; openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}/privkey.pem -out "
            f"{name}/fullchain.pem "
            f"-subj /CN={name} -CA ca.pem -CAkey ca.key -days 9 -addext subjectAltName=DNS:localhost"
        )
    if not control:
        os.truncate("renewed/fullchain.pem", os.path.getsize("renewed/fullchain.pem") - 1)
    sh("openssl verify -CAfile ca.pem renewed/fullchain.pem")

    def deploy(name):
        return subprocess.run(["sh", hook], env={**os.environ, "RENEWED_LINEAGE": f"{os.getcwd()}/{name}"}).returncode

    def served():
        context = ssl.create_default_context(cafile="ca.pem")
        with context.wrap_socket(socket.create_connection(("127.0.0.1", 8443), 5), server_hostname="localhost") as tls:
            return tls.getpeercert()["subject"][0][0][1]

    relay = r["Relay"]
    relay.state, relay.ip = os.path.dirname(PEM), "127.0.0.1"
    words = ["join", r["Amara"].start("host").invite(), "--relay", "--https", "localhost:8443", "--certificate", PEM]
    if deploy("first") or not relay.start(*words) or served() != "first":
        raise NotSetUp("the first certificate is not served")
    code = deploy("renewed")
    is_taken = bool(soon(lambda: served() == "renewed", 7))
    relay.leave()
    try:
        relay.start(*words)
        restart = "works"
    except NotSetUp:
        restart = "fails: " + relay.log().strip()
    return (
        (code == 0 and not is_taken) or restart != "works",
        f"the hook exits {code}; the renewal is {'' if is_taken else 'not '}taken up; the relay's next start {restart}",
    )
