# SIGHUP ended a node, and systemd left it down

Status: fixed

- **Found by** a model that tried faults which other programs have had.
- **Cause.** Only SIGTERM and SIGINT were taken, and systemd counts death by SIGHUP as a clean exit.
- **Fix.** SIGHUP, SIGUSR1 and SIGUSR2 are logged and ignored, from the start of the command. The unit has `Restart=always`, since a SIGTERM from a program that frees memory was a clean exit too. That part is by reading systemd.service(5).
- **Tests.** `faults.resources.only_a_signal_to_stop_ends_the_node` fails on 0.3.0.
