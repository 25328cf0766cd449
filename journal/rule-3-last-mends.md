# The last mends of version 3
