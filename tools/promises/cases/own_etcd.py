"""A tier whose log is on three members of the distribution's etcd."""

import shutil
import subprocess
from time import sleep

from rig.faults import shell
from rig.tier import COORDINATORS, LOGS, Tier, eventually
from rig.verdicts import case, expect, require

from .large_table import tenants

MEMBERS = range(3)


def start_members(t: Tier, *numbers: int) -> None:
    peers = [f"http://{t.host}:{2380 + 10 * n}" for n in MEMBERS]
    for n in numbers:
        clients = f"https://{t.host}:{2379 + 10 * n}"
        line = f"""etcd --name e{n} --data-dir e{n} --listen-client-urls {clients} --advertise-client-urls {clients}
            --listen-peer-urls {peers[n]} --initial-advertise-peer-urls {peers[n]}
            --initial-cluster {",".join(f"e{m}={peers[m]}" for m in MEMBERS)}
            --trusted-ca-file ca.crt --cert-file etcd.crt --key-file etcd.key --client-cert-auth
            --grpc-keepalive-min-time=500ms --heartbeat-interval=30 --election-timeout=300"""
        t.pids[f"e{n}"] = t.spawn(line.split(), stderr=subprocess.DEVNULL).pid


def move_to_own_etcd(t: Tier) -> None:
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    shell(f"""cd {t.dir}
        openssl req -x509 {key} -keyout ca.key -out ca.crt -subj /CN=own -days 2
        openssl req {key} -keyout etcd.key -out etcd.csr -subj /CN=etcd
        echo subjectAltName=IP:{t.host} > names
        openssl x509 -req -in etcd.csr -CA ca.crt -CAkey ca.key -CAcreateserial -out etcd.crt -days 1 -extfile names""")
    require(t.on_log("backup first")[0] == 0, "no backup")
    nodes = [name for name in t.pids if name not in LOGS]
    t.kill(*t.pids)
    t.env |= {"FERRY_LOG_CA": "ca.crt", "FERRY_LOG_CERT": "etcd.crt", "FERRY_LOG_KEY": "etcd.key"}
    t.env["XDG_STATE_HOME"] = str(t.dir / "state")
    for name in COORDINATORS:
        t.set_flag(name, "--log", ",".join(f"{t.host}:{2379 + 10 * n}" for n in MEMBERS))
    start_members(t, *MEMBERS)
    sleep(2)
    require(t.on_log("restore first")[0] == 0, "no restore")
    t.start(*nodes)
    sleep(4)
    t.must("confirm")
    require(eventually(t.serving), "the tier does not serve")


@case("own-etcd:large-backup", "D78", 40, "backup-too-large")
def large_backup() -> None:
    """A tier outgrows etcd's default limit on a request. It is backed up, and restored there under another prefix."""
    with Tier() as t:
        move_to_own_etcd(t)
        for first in 0, 2000, 4000:
            code, said = t.configure(f"{t.config()}\n{tenants(range(first, first + 2000))}")
            require(code == 0, said[-300:])
        require(t.on_log("backup saved")[0] == 0, "no backup")
        code, said = t.on_log("restore saved --log-prefix /new/")
        expect(code == 0, f"the backup exits with 0, and the restore with {code}: {said}")


@case("own-etcd:old-disk", "D76", 50, loses_copies=False)
@case("own-etcd:old-disk-no-copy", "D76", 50, "old-disk-not-repaired", fails="`ferry status` exits with", loses_copies=True)
def old_disk(loses_copies: bool) -> None:
    """A move is on two members. One of them is lost, and the other returns on an older disk, while the coordinators restart.

    They may all have lost their own copies of the log too."""
    with Tier() as t:
        move_to_own_etcd(t)
        t.kill("e1", "e2")
        shutil.copytree(t.dir / "e1", t.dir / "old")
        start_members(t, 1)
        sleep(3)
        t.ferry("scale 3")  # with a member down it ends as unconfirmed
        require(eventually(lambda: len(t.serving()) == 3), "no slot has moved")
        t.kill("e0", "e1", *COORDINATORS)
        if loses_copies:
            shutil.rmtree(t.dir / "state")
        shutil.rmtree(t.dir / "e1")
        (t.dir / "old").rename(t.dir / "e1")
        start_members(t, 1, 2)
        t.start(*COORDINATORS)
        sleep(12)
        code, said = t.ferry("status --patience 5s")
        expect(code == 0, f"`ferry status` exits with {code}: {said[:300]}")
