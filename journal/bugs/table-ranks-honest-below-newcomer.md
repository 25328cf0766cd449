# One bad hour could rank an honest relay below a newcomer for 11 more

Status: fixed

- **Known from** the project's own records. The table stated the worst `margin` and the widest `countries` of up to 12 epochs, so `fetch` could pass over an honest relay for 11 hours.
- **Cause.** The table made no difference between a doubt that one epoch raised, which is noise, and one that keeps coming back, which is how a liar looks.
- **Fix.** Under version 3 a doubt outlasts its epoch only while two of the last eight raised it. [repeated-doubts.md](../repeated-doubts.md) has the options and the price. Version 2's tables are sealed, and stay as they were.
- **Test.** `TableTest.RecoversWithItsVerdict`
