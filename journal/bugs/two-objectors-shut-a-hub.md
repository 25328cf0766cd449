# Two objectors shut a hub to newcomers

Status: fixed

- **Found by** a model that attacked the mends of version 3. Twenty of twenty were kept out of Frankfurt.
- **Cause.** To stop escorts, other towns' proof no longer saves any arrival from an objection.
- **Mended.** Proof saves a newcomer again, unless most of its group's pairs are slow.
