# Three colluders kept every honest newcomer out of their town

Status: fixed

- **Found by** a model that tested the veto of strays, which caused it. No release had this. On the anchors' real times, three of Istanbul's 15 witnesses got five newcomers `contested`.
- **Cause.** A fifth of a stray's witnesses could send it to other towns, and crooked routes prove nobody there.
- **Fix.** It takes 40%. Without the veto it took over 60%.
- **Cost.** Half of the veto's gain: over 15 epochs of seeds 65000 to 65009, `late-escorted` accepts 20.7%, against 16.2 with a fifth and 24.9 with no such veto.
- **Test.** `Veto.OfANewcomerTakesMoreThanAFewSlanderers`.
