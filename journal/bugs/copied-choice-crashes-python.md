# `copy.copy` of a choice, snapshot or follower crashed Python

Status: fixed

- **Found by** a model that tried to break the mends as a user.
- **Cause.** The copy shared a handle that the original freed when it went.
- **Fix.** A copy is the object itself, as for Python's own unchanging values.
- **Test.** `test_a_copy_outlives_its_original`, in `faults.choice.the_python_package`.
