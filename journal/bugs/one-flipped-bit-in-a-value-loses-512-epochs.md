# One flipped bit cost the history 512 epochs of every relay

Status: fixed

- **Found** by a model that tested a node with damaged files.
- **How it showed.** A bit flipped in one of a volume's 64 shelves. The node dropped the whole volume, and said `not-kept` for every epoch that its log no longer had.
- **Cause.** A volume's entries make sense only together, so a rebuild copies all or none.
- **Fix.** A volume has one more entry, which is the parity of the others. A rebuild makes any one lost entry again from that, and its own checksum must bear the result out. We did not keep the sound shelves alone, since every reader would then have to know which epochs each shelf covers.
- **What went wrong first.** A commit that met the damage was left open, so the rebuild saw its new entries beside the old parity, and still lost the volume. A second model found that by reading. A failed commit is now rolled back at once.
- **Cost.** Each commit reads and checks its volume, and writes as much again as the largest entry.
- **Left.** Two damaged entries still cost a volume. So does one in a volume that only an earlier release has written. So can a flip in a page's header or pointers, which hides several entries: 6 of 122 random flips in a file of 24 KB did. The node then says `not-kept`, and an archive has those epochs.
- **Test.** `IndexFileTest.LosesNothingToAFlippedBitInOneValueOfAVolume`.
