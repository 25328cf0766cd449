// Relays whose reports are posted by another program, while their own nodes are away.
#include "tests/lab_sim/scene.h"
#include "tests/support/known_bug.h"

namespace driftway::sim {
namespace outside_probers_test {
namespace {

void post_report_of(Scene& scene, const Machine& absent, Machine& to) {
  const Context& context = *scene.simulation.reference.open().context;
  const SecretKey& key = absent.installation.settings.relays.front().key;
  const RelayIndex relay = context.relay_with(key.public_key()).value();
  const std::vector round_trips(context.schedule.partners_of(relay).size(), RoundTrip::of(Milliseconds{9}));
  const Report report{context.epoch(), relay, {1}, round_trips};
  to.submit(encode(Signed<Report>::by(key, context.scope(Purpose::kReport), report)));
}

TEST(OutsideProbers, LetTheLogGoOnOnceTheNodesThatWereDrawnInTheirAbsenceReturn) {
  Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4});
  scene.run_epochs(3);
  scene.simulation.run_for(Seconds{5});
  std::vector<Machine*> away = scene.simulation.honest_machines();
  Machine& member = **std::ranges::find_if(away, [](const Machine* node) { return !node->view().seats.empty(); });
  std::erase_if(away, [](const Machine* node) { return !node->view().seats.empty(); });
  away.resize(3);
  for (Machine* node : away) scene.faults.kill(*node, kUntilHealed);
  for (Epoch posted; std::exchange(posted, scene.open_epoch()) != scene.open_epoch();) {
    ASSERT_LT(posted, Epoch{100}) << "two of them were never drawn together";
    for (const Machine* node : away) post_report_of(scene, *node, member);
    scene.run_to_close(Seconds{30});
  }
  const Epoch stalled = scene.open_epoch();
  for (Machine* node : away) node->start();
  scene.simulation.run_for(Seconds{120});
  KNOWN_BUG("posted-reports-pause-the-log-after-an-outage", scene.open_epoch() > stalled);
}

}  // namespace
}  // namespace outside_probers_test
}  // namespace driftway::sim
