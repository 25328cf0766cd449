// Expected failures, which pass only while the bug that they name still shows.
#pragma once

#include <gtest/gtest.h>

// `promise` is what should hold. The bug is described in journal/bugs/NAME.md. Check the set-up with ordinary
// assertions.
#define KNOWN_BUG(name, promise) \
  EXPECT_FALSE(promise) << (name) << " no longer shows. Make this an ordinary test, and take it off the known issues."
