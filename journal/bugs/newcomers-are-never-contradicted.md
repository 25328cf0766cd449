# A newcomer is never contradicted

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. Of 100 newcomers in Frankfurt that claimed Sydney, none was rejected.
- **Cause.** A rejection takes eight strangers. A relay picks five, and only witnesses are picked by others. A misplaced newcomer never becomes one.
- **First mend.** The threshold for a newcomer counts only its own picks, so five of five are enough. But that holds only while 95% of the roster are witnesses.
- **Mended.** A newcomer picks eight strangers.
