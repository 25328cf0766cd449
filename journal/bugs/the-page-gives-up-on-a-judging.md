# In a large network the page never showed groups or explanations

Status: fixed

- **Found by** a model, by reading. At 30,000 relays they take 5.8 s.
- **Cause.** The page gave up after 5 s, and the node drops a job that nobody waits for.
- **Fix.** They get a minute, as previews do. After 5 s a second request goes beside the first, which may have been lost.
- **Test.** "it waits while a large network is judged again", in `web/test/watching.ts`.
