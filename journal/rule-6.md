# Version 6: the witnesses whom no number of keys outvotes

`src/rule/jury.h` states the change.
