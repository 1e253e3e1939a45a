#!/usr/bin/env python3
"""Reads the HTTP pages of this machine's nodes. Usage: pages.py PORT PATH. RANGEFILL_CERTS_DIR names the credentials."""

import http.client
import os
import pathlib
import ssl
import sys


def connect_node(port: int, timeout_seconds: float) -> http.client.HTTPSConnection:
    certs_directory = pathlib.Path(os.environ["RANGEFILL_CERTS_DIR"])
    context = ssl.create_default_context(cafile=certs_directory / "ca.crt")
    # All nodes share one certificate, which names no host.
    context.check_hostname = False
    context.load_cert_chain(certs_directory / "node.crt", certs_directory / "node.key")
    return http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=timeout_seconds)


def fetch_page(connection: http.client.HTTPSConnection, path: str) -> bytes:
    """Returns no bytes while the node is dead or paused."""
    try:
        connection.request("GET", path)
        return connection.getresponse().read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return b""


if __name__ == "__main__":
    sys.stdout.buffer.write(fetch_page(connect_node(int(sys.argv[1]), timeout_seconds=60), sys.argv[2]))
