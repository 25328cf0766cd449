# Clients that paused could make a node send at several times `http_mbit`

Status: fixed

- **Found by** a model that tested the node from outside: 30 connections got 16 Mbit in a second, at a limit of 5.
- **Cause.** Writes were paced, but piled up in the kernel while a client's window was shut.
- **Fix.** `TCP_NOTSENT_LOWAT` of 1 on limited connections. Each can still hold one turn in the kernel and one in hand, which http.md states.
- **Test.** `faults.http_rate.a_client_that_does_not_read_saves_up_no_burst`.
