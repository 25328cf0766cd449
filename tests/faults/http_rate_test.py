import re
import socket
import time
import unittest

from known_bugs import promise
from network import PUBLIC_PORT, NetworkTest, need, run

TURN_BYTES = 5_000_000 // 8 // 40


class HttpRateTest(NetworkTest):
    def test_a_client_that_does_not_read_saves_up_no_burst(self):
        (node,) = self.launch(1)
        client = self.enterContext(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect((node.addresses[0], PUBLIC_PORT))
        client.sendall(b"GET /v1/genesis HTTP/1.1\r\nHost: node\r\n\r\n" * 500)

        def unsent():
            with node.inside():
                found = re.search(r"notsent:(\d+)", run("ss", "-tin", "sport", f"{PUBLIC_PORT}"))
            return found and int(found[1])

        need(unsent, "the client's window to shut")
        time.sleep(3)
        promise(unsent() <= TURN_BYTES, f"{unsent()} bytes wait in the kernel")


if __name__ == "__main__":
    unittest.main()
