// The parsers of network and disk bytes, each as a function that must survive any input.
#pragma once

#include <filesystem>
#include <functional>

#include "base/random.h"

namespace driftway::fuzz {

struct Target {
  std::string_view name;
  std::function<std::vector<Bytes>()> seeds;  // Valid inputs, made by the code that writes each format.

  // Returning means that the input was accepted, and throwing Error that it was refused. Anything else is a fault.
  std::function<void(ByteView)> run;

  std::function<Bytes(ByteView, Random&)>
      mutate;  // If there is one, it makes half of the mutations. May throw Invalid.
};
using Targets = std::vector<Target>;

void add_peer_targets(Targets& targets);
void add_conversation_target(Targets& targets);
void add_log_targets(Targets& targets);
void add_client_targets(Targets& targets);
void add_wire_targets(Targets& targets);
void add_file_targets(Targets& targets);
void add_format1_targets(Targets& targets);
void add_rule_target(Targets& targets);
const Targets& all_targets();

// Throws something other than Error, so it is a fault.
void expect(bool holds, const char* otherwise);

inline Bytes bytes_from(std::string_view text) { return {text.begin(), text.end()}; }

// Decodes, and checks that the value has no other encoding.
template <typename Value>
Value canonical(ByteView bytes) {
  auto value = decode<Value>(bytes);
  expect(std::ranges::equal(encode(value), bytes), "a value has two encodings");
  return value;
}

// An input that is a fixed head and then any bytes, which a mutation can lengthen without mending a count.
template <typename Head>
Bytes with_head(const Head& head, ByteView rest) {
  Bytes input = encode(head);
  input.insert(input.end(), rest.begin(), rest.end());
  return input;
}

template <typename Head>
Head take_head(ByteView& input) {
  const auto head = Reader(input).get<Head>();
  input = input.subspan(encode(head).size());
  return head;
}

// Puts the bytes in a private file, in a folder that lasts as long as the process.
std::filesystem::path scratch_file(ByteView content, std::string_view name = "input");

}  // namespace driftway::fuzz
