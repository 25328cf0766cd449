// explain for an epoch of retired rules. The node serves it as it was stored, and it is judged again here.
#include "cli/auditors/checked_export.h"
#include "files/whole_file.h"
#include "frozen/program/commands.h"

namespace driftway::past {
namespace {

Json explanation_from_log_of(const Url& node, const ExplainOptions& options) try {
  const Egress egress = options.asked.egress();
  const std::shared_ptr<const Network> network = network_served_by(egress, node);
  options.asked.check_network_of({{"network", network->id}});
  return explanation_in(checked_export(egress, {.node = node, .epoch = options.epoch}, network), options.relay);
} catch (const Invalid& cause) {
  throw Error("the log of {} fails the check: {}", node, cause.what());
}

}  // namespace

void run_explain(const ExplainOptions& options) {
  if (!options.study.rtts.empty() || !options.file.empty()) return driftway::run_explain(options);
  Json explanation;
  options.asked.ask_in_turn(options.epoch, [&](const Url& node, WhenBusy /*when_busy*/) {
    explanation = explanation_from_log_of(node, options);
  });
  write_output(explanation_as_asked(explanation, options));
}

}  // namespace driftway::past
