// A whole conversation between a real node and one faulty relay, which has its own key and no other.
//
// An input picks a moment in one of the history's lives, and a relay. From then on that relay's links are the fuzzer's.
// Each further five bytes are a *move*: the relay opens or closes a link, answers a request, proposes a made-up block
// or says any kind of message, truly or with one field changed. Or time passes, the honest peers go on with what they
// said in the history, the node's jobs are held up, or the node restarts.
//
// The node must not stop, meet a defect, send too long a message, or come to hold much memory.
#pragma once

#include "tests/fuzz/target.h"

namespace driftway::fuzz {

Bytes random_conversation(Random& random);
void run_conversation(ByteView input);

}  // namespace driftway::fuzz
