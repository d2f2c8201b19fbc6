#include "sim/load/load_story.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <netinet/in.h>

#include <map>
#include <ostream>

#include "core/forward/ip_packet.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/overrun_report.hpp"
#include "lab/sim/network.hpp"
#include "sim/load/bursty_reader.hpp"
#include "sim/load/slow_reader.hpp"

namespace plantain::sim {
namespace {

constexpr std::size_t kPacketSize = 1000;
constexpr std::size_t kBodyOffset = kIpv4HeaderSize + 8;
constexpr std::uint8_t kFirstByte = 172;  // Of the demands' prefixes.
constexpr Duration kBooting = 3s;
constexpr Duration kLatest = 1s;

Scenario scenario_of(const LoadStory& story, Duration duration) {
  Scenario scenario{.topology = Topology(), .seed = story.seed, .modes = story.modes, .duration = duration};
  scenario.traffic.sweep_pps = 0;
  scenario.traffic.transfers = story.transfers;
  for (RouterIndex router = 0; router < story.modes.size(); ++router)
    scenario.topology.add_router({.name = fmt::format("r{}", router)});
  for (const LoadStory::Link& link : story.links)
    scenario.topology.add_link({link.a, link.b, link.cost, link.cost, link.delay});
  return scenario;
}

std::string words_for_load(const AdvertContent& content) {
  constexpr double kMbps = 1e6 / 8;
  std::string text;
  for (const LinkPrice& link : decode_load_report(content)) {
    if (link.steps == 0) continue;
    text +=
        fmt::format(" [port {}: price {:.2f}, {}% of {:.1f}{}]", raw(link.port), link.price(),
                    link.fullness_percent, link.rate / kMbps, link.refused_classes != 0 ? ", refuses" : "");
  }
  for (const Overrun& link : decode_overrun_report(content).links) {
    text += fmt::format(" [port {}: delivers {:.2f}, {} {:.2f}{}]", raw(link.port), link.delivered / kMbps,
                        link.is_over ? "room" : "loses", (link.is_over ? link.room : link.lost) / kMbps,
                        link.has_shrunk ? ", faulty" : "");
  }
  return text;
}

class Player {
 public:
  Player(const LoadStory& story, Duration from, Duration to, std::ostream* log)
      : story_(story),
        from_(from),
        log_(log),
        scenario_(scenario_of(story, to)),
        readers_(story.modes.size()),
        network_(scenario_, {}, log,
                 {[this](RouterSettings& settings) { configure(settings); },
                  [this](RouterIndex /*router*/, ByteView packet) { return receive(packet); },
                  [this](RouterIndex router, std::vector<Datagram>& arrived, Forwarder& forwarder) {
                    if (const auto bursty = bursty_readers_.find(router); bursty != bursty_readers_.end())
                      return bursty->second.read(arrived, forwarder, network_.now());
                    return readers_[router].read(arrived, forwarder, network_.now());
                  }}),
        senders_(story.demands.size()),
        gaps_(story.demands.size()),
        record_{
            std::vector(story.demands.size(), std::vector<StoryRecord::Bin>(to / StoryRecord::kBin + 1))} {}

  const StoryRecord& record() const { return record_; }

  double play() {
    for (LinkIndex link = 0; link < story_.links.size(); ++link) {
      for (const unsigned side : {0U, 1U}) {
        line({link, side})
            .set(
                {.delay = story_.links[link].delay, .capacity_mbps = story_.links[link].mbps, .queue = 50ms});
      }
    }
    network_.run_until(network_.now() + kBooting);
    network_.start_traffic();
    zero_ = next_look_ = network_.now();
    for (const LoadStory::Step& step : story_.steps) {
      send_until(zero_ + step.at);
      std::visit([this](const auto& action) { take(action); }, step.action);
    }
    send_until(zero_ + scenario_.duration);
    network_.run_until(network_.now() + kLatest);
    for (const TransferOutcome& each : network_.transfers().outcomes())
      record_.transfers.push_back(each.mbps_by_second);
    return 1 - delivered_ / sent_;
  }

 private:
  EmulatedLink& line(LinkEnd end) { return network_.fabric().link(end); }

  void configure(RouterSettings& settings) {
    const RouterIndex router = router_index(settings.id);
    for (PortSettings& port : settings.ports) {
      const LoadStory::Link& link = story_.links[*scenario_.topology.link_at(router, port.number)];
      port.capacity_mbps = link.is_stated ? link.mbps : 0;
      port.tags = link.tags;
    }
    settings.classes = story_.classes;
    std::vector<IpPrefix> prefixes = settings.prefixes.sorted();
    for (std::size_t demand = 0; demand < story_.demands.size(); ++demand) {
      if (std::ranges::count(story_.demands[demand].owners, router) > 0)
        prefixes.push_back({{IpFamily::kV4, {kFirstByte, 16, static_cast<std::uint8_t>(demand)}}, 24});
    }
    for (std::uint32_t count = 0; router + 1U == story_.modes.size() && count < story_.table_size; ++count) {
      IpPrefix& host = prefixes.emplace_back(IpPrefix{{IpFamily::kV4, {kFirstByte + 1}}, 32});
      store_be16(&host.address.bytes[2], count);
      host.address.bytes[1] = tables_;
    }
    tables_ += router + 1U == story_.modes.size() ? 1 : 0;
    settings.prefixes = PrefixSet(std::move(prefixes));
  }

  void take(const LoadStory::Offer& offer) {
    if (offer.mbps > 0) gaps_[offer.demand] = from_seconds(kPacketSize * 8e-6 / offer.mbps);
    senders_.set(offer.demand, offer.mbps > 0 ? network_.now() : kNever);
  }
  void take(const LoadStory::SetRate& rate) {
    LinkConditions conditions = line({rate.link, 0}).conditions();
    conditions.capacity_mbps = rate.mbps;
    conditions.queue = rate.queue;
    line({rate.link, 0}).set(conditions);
  }
  void take(const LoadStory::SetLoss& loss) {
    for (const unsigned side : {0U, 1U}) {
      LinkConditions conditions = line({loss.link, side}).conditions();
      conditions.impairment.loss = static_cast<float>(loss.share);
      line({loss.link, side}).set(conditions);
    }
  }
  void take(const LoadStory::SetCut& cut) {
    for (const unsigned side : {0U, 1U}) {
      LinkConditions conditions = line({cut.link, side}).conditions();
      conditions.cut = cut.is_cut;
      line({cut.link, side}).set(conditions);
    }
  }
  void take(const LoadStory::SetDrain& drain) {
    network_.play(
        {.kind = drain.is_drained ? EventKind::kDrain : EventKind::kUndrain, .router = drain.router});
  }
  void take(const LoadStory::Starve& starve) {
    if (starve.between_turns == 0s) return readers_[starve.router].set_rate(starve.mbps);
    bursty_readers_.try_emplace(starve.router, starve.mbps, starve.between_turns, starve.socket_bytes);
  }
  void take(const LoadStory::Restart& restart) {
    network_.play({.kind = EventKind::kRestart, .router = restart.router, .disk = Disk::kEmpty});
  }

  void send_until(Instant end) {
    while (std::min(senders_.first().at, next_look_) < end) {
      const auto [at, demand] = std::pair(senders_.first().at, senders_.first().actor);
      network_.run_until(std::min(at, next_look_));
      if (next_look_ < at) {
        look();
        continue;
      }
      send(demand);
      senders_.set(demand, network_.now() + gaps_[demand]);
    }
    network_.run_until(end);
  }

  void send(std::size_t demand) {
    const RouterIndex source = story_.demands[demand].source;
    Bytes packet(kPacketSize);
    packet[0] = 0x45;
    packet[1] = story_.demands[demand].dscp << 2U;
    packet[8] = 64;
    packet[9] = IPPROTO_UDP;
    std::copy_n(lab_prefix(source, IpFamily::kV4).address.bytes.begin(), 3, &packet[kIpv4SourceOffset]);
    store(&packet[kIpv4SourceOffset + 3],
          std::array<std::uint8_t, 5>{1, kFirstByte, 16, static_cast<std::uint8_t>(demand), 1});
    set_ip_length(packet);
    const auto ports = static_cast<std::uint32_t>(ports_.next());
    const std::uint32_t flows = story_.demands[demand].flows;
    store(&packet[kIpv4HeaderSize], flows > 0 ? ports % flows : ports);
    store_be16(&packet[kIpv4HeaderSize + 4], kPacketSize - kIpv4HeaderSize);
    store(&packet[kBodyOffset], (network_.now() - zero_).count());
    sent_ += demand == 0 && network_.now() >= zero_ + from_ ? 1 : 0;
    ++record_.demands[demand][(network_.now() - zero_) / StoryRecord::kBin].sent;
    network_.fabric().offer(source, std::move(packet));
  }

  void look() {
    next_look_ = network_.now() + StoryRecord::kBin;
    const ControlPlane* control = network_.control_of(0);
    if (control == nullptr) return;
    const Graph& graph = control->installed_graph();
    costs_.resize(graph.costs.size(), kUnusable);
    for (EdgeIndex edge = 0; edge < costs_.size(); ++edge) {
      const Cost cost = graph.costs[edge];
      record_.has_lost_a_link |= cost == kUnusable && costs_[edge] != kUnusable;
      if (cost >= kSuspectPenalty) continue;
      const Cost before = std::exchange(costs_[edge], cost);
      if (before == kUnusable || before == cost) continue;
      ++record_.cost_changes;
      const Address link = graph.shape->near_end(edge);
      write(link.router, fmt::format(" port {} costs {}{}", raw(link.port), without_penalty(cost),
                                     is_clean(cost) ? "" : ", as a last resort"));
    }
    if (log_ == nullptr) return;
    control->for_each_advert([this](const Advert& advert) {
      if (advert.key().part != kLoadPart) return;
      const std::string text = words_for_load(advert.content());
      if (std::exchange(logged_[advert.key().origin], text) != text) write(advert.key().origin, text);
    });
  }

  void write(RouterId router, std::string_view text) {
    if (log_ != nullptr)
      *log_ << fmt::format("{:10.6f} r{}:{}\n", to_seconds(network_.now() - zero_), router_index(router),
                           text);
  }

  bool receive(ByteView packet) {
    if (packet.size() != kPacketSize || packet[kIpv4SourceOffset + 4] != kFirstByte) return false;
    const Duration sent(load<Duration::rep>(&packet[kBodyOffset]));
    const bool is_judged = packet[kIpv4SourceOffset + 6] == 0 && sent >= from_;
    delivered_ += is_judged && network_.now() <= zero_ + sent + kLatest ? 1 : 0;
    record_.demands[packet[kIpv4SourceOffset + 6]][sent / StoryRecord::kBin].delivered +=
        network_.now() <= zero_ + sent + kLatest ? 1 : 0;
    return true;
  }

  const LoadStory& story_;
  Duration from_;
  std::ostream* log_;
  std::uint8_t tables_ = 0;
  Scenario scenario_;
  std::vector<SlowReader> readers_;
  std::map<RouterIndex, BurstyReader> bursty_readers_;
  Network network_;
  Agenda senders_;
  std::vector<Duration> gaps_;
  StoryRecord record_;
  std::vector<Cost> costs_;
  Instant next_look_{};
  std::map<RouterId, std::string> logged_;
  Random ports_{story_.seed};
  Instant zero_{};
  double sent_ = 0;
  double delivered_ = 0;
};

std::string words_for(const LoadStory::Offer& offer) {
  return fmt::format("demand {} offers {:.2f} Mbit/s", offer.demand, offer.mbps);
}
std::string words_for(const LoadStory::SetRate& rate) {
  return fmt::format("link {} carries {:.2f} Mbit/s", rate.link, rate.mbps);
}
std::string words_for(const LoadStory::SetLoss& loss) {
  return fmt::format("link {} loses {}", loss.link, loss.share);
}
std::string words_for(const LoadStory::SetCut& cut) {
  return fmt::format("link {} is {}", cut.link, cut.is_cut ? "cut" : "joined");
}
std::string words_for(const LoadStory::SetDrain& drain) {
  return fmt::format("r{} is {}", drain.router, drain.is_drained ? "drained" : "undrained");
}
std::string words_for(const LoadStory::Starve& starve) {
  return starve.mbps > 0 ? fmt::format("r{} reads {:.2f} Mbit/s", starve.router, starve.mbps)
                         : fmt::format("r{} has enough CPU", starve.router);
}
std::string words_for(const LoadStory::Restart& restart) {
  return fmt::format("r{} restarts", restart.router);
}

}  // namespace

double loss_after(const LoadStory& story, Duration grace, Duration span, std::ostream* log) {
  const Duration from = story.steps.back().at + grace;
  return Player(story, from, from + span, log).play();
}

StoryRecord record_of(const LoadStory& story, Duration after_last_step, std::ostream* log) {
  Player player(story, {}, story.steps.back().at + after_last_step, log);
  player.play();
  return player.record();
}

std::string to_string(const LoadStory& story) {
  std::string text = fmt::format("seed {}; upgraded:", story.seed);
  for (RouterIndex router = 0; router < story.modes.size(); ++router)
    text += story.modes[router] == Mode::kMultipath ? fmt::format(" r{}", router) : "";
  for (const LoadStory::Link& link : story.links) {
    text += fmt::format("\n  link r{}-r{}: {:.2f} Mbit/s{}, cost {}, {} ms", link.a, link.b, link.mbps,
                        link.is_stated ? " stated" : "", link.cost, link.delay / 1ms);
  }
  for (const LoadStory::Demand& demand : story.demands) {
    text += fmt::format("\n  demand from r{} to r{}, DSCP {}", demand.source,
                        fmt::join(demand.owners, " or r"), demand.dscp);
  }
  for (const ClassSettings& each : story.classes)
    text += fmt::format("\n  class {}: {}", each.dscps.front(), kPathChoiceWords[raw(each.paths)]);
  for (const Transfer& transfer : story.transfers) {
    text += fmt::format("\n  TCP from r{} to r{}, from {:.1f} to {:.1f} s", transfer.pair.source,
                        transfer.pair.destination, to_seconds(transfer.from), to_seconds(transfer.to));
  }
  for (const LoadStory::Step& step : story.steps) {
    text += fmt::format("\n  at {:.1f} s {}", to_seconds(step.at),
                        std::visit([](const auto& action) { return words_for(action); }, step.action));
  }
  return text;
}

}  // namespace plantain::sim
