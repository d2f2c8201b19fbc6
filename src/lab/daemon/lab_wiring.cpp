#include "lab/daemon/lab_wiring.hpp"

#include "lab/daemon/emulated_control_underlay.hpp"
#include "lab/daemon/emulated_underlay.hpp"
#include "lab/daemon/stock_routing.hpp"
#include "lab/trace/visit_trace.hpp"

namespace plantain {
namespace {

class VisitTracer final : public PacketObserver {
 public:
  VisitTracer(const std::filesystem::path& folder, RouterId router) : writer_(folder, router) {}

  void observe(const PacketEvent& event) override { record_visit(writer_, event, Instant::clock::now); }

 private:
  VisitWriter writer_;
};

}  // namespace

Wiring wire_to_lab(RouterId router, const LabConfig& lab) {
  Wiring wiring{.wall_clock_offset = lab.clock_offset};
  wiring.rewire_worker = [=](unsigned worker, WorkerWiring& parts) {
    if (!lab.conditions_file.empty()) {
      parts.underlay = std::make_unique<EmulatedUnderlay>(std::move(parts.underlay), lab.conditions_file,
                                                          raw(router) * kLanes + worker);
    }
    if (!lab.trace_dir.empty()) parts.observer = std::make_unique<VisitTracer>(lab.trace_dir, router);
    if (!lab.trail_rule) parts.legacy_routing = route_like_a_stock_router;
  };
  if (!lab.conditions_file.empty()) {
    wiring.wrap_control = [=](std::unique_ptr<ControlUnderlay>& underlay) {
      underlay =
          std::make_unique<EmulatedControlUnderlay>(std::move(underlay), lab.conditions_file, raw(router));
    };
  }
  if (!lab.trace_dir.empty()) {
    const auto trace =
        std::make_shared<ControlWriter>(lab.trace_dir, router, lab.trace_adverts, Instant::clock::now());
    // A turn that is held up can see what happened after it began, and no record may precede its cause.
    wiring.on_event = [trace](const LinkStateEvent& event) { trace->record(event, Instant::clock::now()); };
    wiring.on_turn_end = [trace] { trace->end_turn(Instant::clock::now()); };
  }
  return wiring;
}

}  // namespace plantain
