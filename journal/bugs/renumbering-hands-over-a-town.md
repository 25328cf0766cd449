# An honest change of address hands a town to refused liars

Status: fixed

- **Found by** a model that tested the verdict. On real nodes, four liars were verified and six honest witnesses rejected, for good.
- **Cause.** A witness at a new address neither dissented nor linked with others like it.
- **Fix.** It does both if its town has no other witness in credit, and otherwise its last dissent stands. It still vouches for nobody. The first mend asked only for a majority, and a second model showed that four movers then beat one honest witness.
- **Tests.** Both `Renumbering` tests. The first fails under version 1, and both scripts that found it now pass.
