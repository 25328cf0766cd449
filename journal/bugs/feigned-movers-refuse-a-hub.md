# Colluders who feign a move get a hub refused

Status: fixed

- **Found by** a model that attacked the mends of version 3. Five of Frankfurt's 400 honest relays stayed verified.
- **Cause.** Witnesses who expose their town's movers are believed about each other relay, whatever other towns say. Colluders can expose each other.
- **Mended.** Only steady witnesses are believed so, and other towns' proof answers them.
