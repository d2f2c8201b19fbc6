#include "lab/check/packed_logs.hpp"

#include <zstd.h>

#include <algorithm>

#include "lab/check/packet_index.hpp"
#include "lab/trace/router_trace.hpp"

namespace plantain {
namespace {

constexpr int kCompressionLevel = 9;
constexpr std::uint64_t kLargestUnpacked = std::uint64_t{16} << 30;
// An arrival that took longer is kept whole, since only the checker knows the clocks' errors.
constexpr Duration kOrdinaryTransit = 400ms;

struct SectionStart {
  std::uint64_t record_bytes;
  std::uint64_t path_id_bytes;
  LogKind kind;
  RouterId router;
  std::uint32_t complete;
};

[[noreturn]] void refuse() { throw std::runtime_error("the packed logs are damaged"); }

std::size_t record_size(LogKind kind) {
  if (kind == LogKind::kControl) return sizeof(ControlRecord);
  if (kind == LogKind::kLinkUse) return sizeof(LinkUse);
  return kind == LogKind::kMissing ? sizeof(std::uint64_t) : sizeof(Visit);
}
static_assert(sizeof(SentSpan) == sizeof(Visit) && sizeof(Arrival) == sizeof(Visit) &&
              sizeof(PlayedEvent) == sizeof(Visit));

// Each 32-bit field becomes its difference from the record before, and like bytes are put side by side.
void append_columns(Bytes& out, ByteView records, std::size_t size) {
  for (std::size_t byte = 0; byte < size; ++byte) {
    std::uint32_t before = 0;
    for (std::size_t record = 0; record + size <= records.size(); record += size) {
      const auto field = load<std::uint32_t>(&records[record + byte / 4 * 4]);
      out.push_back((field - std::exchange(before, field)) >> (byte % 4 * 8));
    }
  }
}

Bytes read_columns(ByteView columns, std::size_t size) {
  Bytes records(columns.size() / size * size);
  const std::size_t count = records.size() / size;
  for (std::size_t offset = 0; offset < size; offset += 4) {
    std::uint32_t field = 0;
    for (std::size_t record = 0; record < count; ++record) {
      for (std::size_t byte = 0; byte < 4; ++byte) {
        field += std::uint32_t{columns[(offset + byte) * count + record]} << (byte * 8);
      }
      store(&records[record * size + offset], field);
    }
  }
  return records;
}

void append_section(Bytes& out, const LogView& log, ByteView records, ByteView path_ids = {}) {
  const std::size_t size = record_size(log.kind);
  append(out,
         SectionStart{records.size() / size * size, path_ids.size(), log.kind, log.router, log.complete});
  append_columns(out, records, size);
  append_bytes(out, path_ids);
}

// In order of packet, a router's visits repeat their ports and path IDs.
void append_visits(Bytes& out, LogView log) {
  std::vector<std::pair<Visit, ByteView>> visits;
  log.complete &=
      for_each_visit(log, [&](const Visit& visit, ByteView path_id) { visits.emplace_back(visit, path_id); });
  std::stable_sort(visits.begin(), visits.end(),
                   [](const auto& a, const auto& b) { return a.first.packet < b.first.packet; });
  Bytes records;
  Bytes path_ids;
  for (const auto& [visit, path_id] : visits) {
    append(records, visit);
    if (!visit.stamps()) continue;
    append(path_ids, static_cast<std::uint16_t>(path_id.size()));
    append_bytes(path_ids, path_id);
  }
  append_section(out, log, records, path_ids);
}

Bytes with_path_ids(const Bytes& records, ByteView path_ids) {
  Bytes merged;
  ByteReader reader(path_ids);
  LogView{.pieces = {records}}.for_each<Visit>([&](const Visit& visit) {
    append(merged, visit);
    if (!visit.stamps()) return;
    const auto length = reader.read<std::uint16_t>();
    append(merged, length);
    append_bytes(merged, reader.take(length));
  });
  if (!reader.ok()) refuse();
  return merged;
}

void append_arrivals(Bytes& out, const Scenario& scenario, const HostRun& host) {
  LogView summary{LogKind::kArrivals};
  std::vector<Arrival> arrivals;
  for (const LogView& log : host.logs) {
    if (log.kind != LogKind::kArrivals) continue;
    summary.complete &= log.complete;
    log.for_each<Arrival>([&](const Arrival& arrival) { arrivals.push_back(arrival); });
  }
  std::sort(arrivals.begin(), arrivals.end(),
            [](const Arrival& a, const Arrival& b) { return a.packet < b.packet; });
  std::vector<bool> is_local(scenario.topology.routers().size());
  for (const RouterIndex router : host.routers) is_local[router] = true;

  const TrafficModel model(scenario);
  const PacketIndex index(model, scenario.duration);
  Bytes unusual;
  Bytes missing;
  auto next = arrivals.begin();
  for (std::size_t stream = 0; stream < model.streams().size(); ++stream) {
    for (std::uint64_t id = packet_id(stream, 0); number_of(id) < index.count(stream); ++id) {
      while (next != arrivals.end() && next->packet < id) ++next;
      const auto end =
          std::find_if(next, arrivals.end(), [&](const Arrival& arrival) { return arrival.packet != id; });
      const RouterIndex destination = model.describe(id).destination;
      const bool expected = is_local[destination] && (host.joined <= 0s || model.due(id) >= host.joined);
      if (expected && end - next == 1 && next->router == router_id(destination) &&
          abs(next->transit_us * 1us) < kOrdinaryTransit) {
        continue;
      }
      if (expected) append(missing, id);
      std::for_each(next, end, [&](const Arrival& arrival) { append(unusual, arrival); });
    }
  }
  append_section(out, summary, unusual);
  append_section(out, {LogKind::kMissing}, missing);
}

Bytes compressed(ByteView plain) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  Bytes packed(ZSTD_compressBound(plain.size()));
  const std::size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  if (ZSTD_isError(size))
    throw std::runtime_error(std::string("cannot compress the logs: ") + ZSTD_getErrorName(size));
  packed.resize(size);
  return packed;
}

Bytes decompressed(ByteView packed) {
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kLargestUnpacked) refuse();
  Bytes plain(size);
  if (ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) != size) refuse();
  return plain;
}

}  // namespace

Bytes pack_logs(const Scenario& scenario, const HostRun& host) {
  Bytes plain;
  append(plain, kTraceVersion);
  for (const LogView& log : host.logs) {
    if (log.kind == LogKind::kVisits) {
      append_visits(plain, log);
    } else if (log.kind != LogKind::kArrivals) {
      Bytes records;
      for (const ByteView piece : log.pieces) append_bytes(records, piece);
      append_section(plain, log, records);
    }
  }
  append_arrivals(plain, scenario, host);
  return compressed(plain);
}

std::vector<LogView> unpack_logs(ByteView packed, std::deque<Bytes>& storage) {
  const Bytes plain = decompressed(packed);
  ByteReader reader(plain);
  if (reader.read<std::uint16_t>() != kTraceVersion)
    throw std::runtime_error("the packed logs are of another version");
  std::vector<LogView> logs;
  while (!reader.at_end()) {
    const auto start = reader.read<SectionStart>();
    Bytes records = read_columns(reader.take(start.record_bytes), record_size(start.kind));
    const ByteView path_ids = reader.take(start.path_id_bytes);
    if (!reader.ok()) refuse();
    storage.push_back(start.kind == LogKind::kVisits ? with_path_ids(records, path_ids) : std::move(records));
    logs.push_back({start.kind, start.router, {storage.back()}, start.complete != 0});
  }
  return logs;
}

}  // namespace plantain
