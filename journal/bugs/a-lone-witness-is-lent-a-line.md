# A lone witness is lent a line that it does not have

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. 60 of 60 passed from 1,020 km, on a route a fifth slower than the fastest curve. Against two witnesses none did.
- **Cause.** A witness's line is its least time over the fastest curve. With only long pairs that is the most allowed, 15 ms, and half of it is taken off all that it testifies.
- **First mend.** A witness with no pair within 700 km gets no allowance. But one colluder can be that pair.
- **Mended.** Newcomers who pass only by a witness's line are rationed, like others who only just pass.
