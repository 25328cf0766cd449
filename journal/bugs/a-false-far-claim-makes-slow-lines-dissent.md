# A partner's false claim made slow lines dissent

Status: fixed

- **Found by a model.** A hundred newcomers in Chicago claimed other continents, and a slow evening of the homes then split Miami.
- **Cause.** A relay's line was its best pair with anybody. One pair that beat its claimed distance made a slow line look good, and so fit to dissent.
- **Fix.** Version 6 takes the line from witnesses who timed the relay, and whose report does not beat light. A lying founder can still lower it. The second best pair would not help, and let three liars beat two honest witnesses.
- **Test.** `Line.IsNotSetByNewcomersWithFalseClaims`.
