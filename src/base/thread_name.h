#pragma once

#include <pthread.h>

namespace driftway {

// For `top -H` and profiles, in at most 15 letters. Threads that this one starts inherit it.
inline void name_this_thread(const char* name) { pthread_setname_np(pthread_self(), name); }

}  // namespace driftway
