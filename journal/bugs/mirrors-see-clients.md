# Mirrors see clients' addresses

Status: limit

- **Known from** the project's own records ([mirrors.md](../mirrors.md)). Mirrors that a client finds speak plain HTTP, and a lying one can learn a bit about the client's epoch at each contact.
- Only a proxy hides the address. [clients.md](../../docs/clients.md#finding-mirrors) says what a mirror learns.
