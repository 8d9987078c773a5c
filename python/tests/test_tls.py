"""A gateway speaks TLS only off loopback, so this runs in a network of its own."""

import subprocess
import sys
from pathlib import Path

from cluster import CHECKOUT, Cluster, await_failure, needs, publish, run

OWN_NETWORK = "unshare", "--map-root-user", "--net"
NAMED, UNNAMED = "198.51.100.1", "198.51.100.2"


def test_a_gateway_must_prove_who_it_is(tmp_path: Path) -> None:
    needs(subprocess.run([*OWN_NETWORK, "ip", "link"]).returncode == 0, "unshare and ip")
    run(*OWN_NETWORK, sys.executable, __file__, tmp_path)


def check(cluster: Cluster) -> None:
    url, authority = f"https://{NAMED}:7400", cluster.folder / "ca.pem"
    with cluster.client(url, trust=authority) as client:
        data = bytes(range(256)) * 20_000
        assert client.get(publish(client, data)).data == data
        # It lasts for good, so the cluster that other tests share must not get it.
        client.declare_bodies_hold_ids()
        assert client.status().bodies_hold_ids
    await_failure(cluster.client(url, timeout=3).status, "CERTIFICATE_VERIFY_FAILED")
    misnamed = cluster.client(f"https://{UNNAMED}:7400", trust=authority, timeout=3)
    await_failure(misnamed.status, "mismatch")

    other = cluster.folder.parent / "other"
    run(CHECKOUT / "winnow", "credentials", "--dir", other, "--gateways", NAMED)
    with cluster.client(url, trust=other / "ca.pem") as following:
        (other / "ca.pem").write_bytes(authority.read_bytes())
        assert following.status().bodies_hold_ids


def main(folder: Path) -> None:
    run("ip", "link", "set", "lo", "up")
    for address in NAMED, UNNAMED:
        run("ip", "address", "add", address, "dev", "lo")
    with Cluster(folder / "cluster") as cluster:
        run(CHECKOUT / "winnow", "credentials", "--dir", cluster.folder, "--gateways", NAMED)
        settings = {
            "role": "gateway",
            "dir": folder / "gateway",
            "address": "127.0.0.1:7001",
            "http": "0.0.0.0:7400",
            "public-names": NAMED,
            "ledgers": cluster.node("ledger-1")["address"],
            "secret": cluster.folder / "secret.json",
            "memory-mib": 512,
        }
        flags = [f"--{name}={value}" for name, value in settings.items()]
        command = [str(CHECKOUT / "winnow"), "node", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as gateway:
            try:
                # On a busy machine it takes longer to start than a client waits.
                assert any("listens on" in line for line in gateway.stdout or ())
                check(cluster)
            finally:
                gateway.terminate()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
