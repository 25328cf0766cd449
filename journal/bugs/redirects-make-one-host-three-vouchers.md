# `checkpoint` counted three hosts when two only redirected to the third

Status: fixed

- **Found by** a model that tried other projects' reported bugs on this one.
- **Cause.** It counted the names that it was given.
- **Fix.** It counts the hosts that sent the files. A node counts only if one host sent all of its files, and hosts at one address count once. The notice names those that counted.
- **Cost.** Three mirrors behind one address of a content network count once, which is right: that network could answer for all. Through a proxy the addresses are hidden, so only names count.
- **Test.** `RenewalTest.CountsWhoAnsweredAndNotWhoWasAsked`. The script that found it, with real TLS and redirects, fails on 12eaaee and passes now.
