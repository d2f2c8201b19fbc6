-- Wireshark dissector for Plantain's wire format, version 2: docs/reference/wire-format.md and docs/reference/wire-data.md.
-- It has no keys, so it shows tags without checking them, and only the envelope of what is encrypted.

local plantain = Proto("plantain", "Plantain multipath routing")

local VERSION, HEADER_SIZE, TAG_SIZE, RECORD_HEADER_SIZE = 2, 16, 16, 14
local SEPARATOR_SIZE = 24
local HELLO, CONTROL, BEAT, PULSE, REPORT, DATA, LANES = 1, 2, 3, 4, 32, 64, 16
local ACKNOWLEDGEMENT = 1
local ADVERT, SUMMARY, RUN, PIECE, LINK_SUMMARY, LINK_PARTS = 1, 2, 3, 4, 5, 3
local IP_PACKET, PROBE, PROBE_ANSWER, LINK_REPORT = 0, 1, 2, 3

local kinds = { [HELLO] = "Hello", [CONTROL] = "Control", [BEAT] = "Beat", [PULSE] = "Pulse" }
local KEY_NOTE, LOCATOR, ENCRYPTED, ENCRYPTED_REPAIR = 5, 6, 128, 64
kinds[KEY_NOTE], kinds[LOCATOR] = "Key note", "Locator"
local classes = { [0] = "default", "expedited", "assured", "lower effort" }
for lane = 0, LANES - 1 do
  kinds[REPORT + lane] = "Report, lane " .. lane
  for class, name in pairs(classes) do kinds[DATA + class * LANES + lane] = "Data, lane " .. lane .. ", " .. name end
end
local link_statuses = { [0] = "down", "syncing", "up", "lossy", "suspect" }
local report_items = { "Acknowledgement", "Poll", "Poll answer", "Limits", "Duplicates", "Overloaded",
                       "More gaps", "Dropped here", "Grant", [16] = "Inquiry", [17] = "Testimony" }
local stages = { "offer", "answer", "confirm" }
local STOPPING = 6
local item_types = { [0] = "Padding", [ADVERT] = "Advertisement", [SUMMARY] = "Summary", [RUN] = "Run",
  [PIECE] = "Piece of an advertisement", [LINK_SUMMARY] = "Summary of links",
  [STOPPING] = "The sender is stopping", [7] = "The receiver had drained its port",
  [128 + SUMMARY] = "Veiled summary", [128 + LINK_SUMMARY] = "Veiled summary of links" }
local conditions = { [0] = "clean", [64] = "drained", [192] = "suspect", [193] = "suspect, cut",
                     [194] = "suspect, neighbour lost" }
for degree = 0, 7 do conditions[128 + degree] = "lossy, degree " .. degree end
local record_kinds = { [IP_PACKET] = "IP packet", "Probe", "Probe answer", "Report", "Pair's note" }
local marks = { [0] = "none", "off path", "port down", "revisit", "wrong hash", "malformed ID",
                "stretch blocked" }

-- Fields, by their filter name without "plantain.".
local fields, sizes = {}, {}
local function number(name, size, label, names, display)
  fields[name] = ProtoField["uint" .. size * 8]("plantain." .. name, label, display or base.DEC, names)
  sizes[name] = size
end
local function flag(name, mask, label) fields[name] = ProtoField.bool("plantain." .. name, label, 8, nil, mask) end
local function other(type, name, label) fields[name] = ProtoField[type]("plantain." .. name, label) end

number("version", 1, "Version")
number("kind", 1, "Kind", kinds)
number("key", 1, "Key id")
number("to_port", 1, "Receiver's port")
number("session", 4, "Receiver's session", nil, base.HEX)
number("counter", 8, "Counter")
other("bytes", "tag", "Tag")
flag("encrypted", ENCRYPTED, "Encrypted")
flag("repair", ENCRYPTED_REPAIR, "Repair")
other("bytes", "ciphertext", "Ciphertext")
local note_flags = { "asks", "demands", "encrypts", "wants_renewal", "has_message" }
for index, name in ipairs(note_flags) do flag("note." .. name, math.floor(2 ^ (index - 1)), (name:gsub("_", " "))) end
number("note.version", 4, "Version")
number("note.heard", 4, "Receiver's version")
number("note.generation", 4, "Generation in use")
number("note.next", 4, "Generation to be made")
number("note.key", 1, "Shared key")
other("bytes", "note.message", "Noise message")
number("locator.channel", 1, "Channel", { [0] = "control", "beat", "data" })
number("hello.flags", 1, "Flags", nil, base.HEX)
number("hello.digest", 8, "Database digest", nil, base.HEX)
number("hello.stage", 1, "Stage", stages)
number("hello.port", 1, "Sender's port")
number("hello.router", 2, "Sender")
number("hello.nonce", 8, "Nonce", nil, base.HEX)
number("hello.echo", 8, "Echoed nonce", nil, base.HEX)
number("hello.mtu", 2, "MTU")
number("hello.capabilities", 8, "Capabilities", nil, base.HEX)
number("hello.stamp", 4, "Stamp (ms)")
number("hello.echoed_stamp", 4, "Echoed stamp")
flag("status.synced", 1, "Synced")
flag("status.waiting", 2, "Waiting")
flag("status.leaving", 4, "Leaving")
flag("status.same_wiring", 8, "Same wiring")
flag("status.drained", 16, "Drained")
fields["status.lateness"] = ProtoField.uint8("plantain.status.lateness", "Step of its workers' lateness", base.DEC, nil, 224)
number("status.link", 1, "The sender's verdict on the link", link_statuses)
number("status.acknowledged", 8, "Highest control counter received")
number("status.acknowledged_bits", 8, "Received before it", nil, base.HEX)
number("status.digest", 8, "Database digest", nil, base.HEX)
number("status.stops_within", 2, "Stops within, ms")
number("item", 1, "Item", item_types)
for _, owner in ipairs({ "advert", "summary" }) do
  number(owner .. ".origin", 2, "Origin")
  number(owner .. ".part", 2, "Part")
  number(owner .. ".sequence", 8, "Sequence")
  number(owner .. ".hash", 4, "Content hash", nil, base.HEX)
end
number("summary.first", 4, "First key", nil, base.HEX)
number("summary.last", 4, "Last key", nil, base.HEX)
number("run", 2, "Further parts")
number("cut.index", 1, "Piece")
number("cut.count", 1, "Pieces")
flag("advert.multipath", 1, "Multipath")
flag("advert.drained", 2, "Drained")
flag("advert.retired", 4, "Retired")
flag("advert.withholding", 8, "Withholding its prefixes")
flag("advert.has_prefixes", 16, "Has prefixes")
flag("advert.reads_groups", 32, "Reads groups")
flag("advert.returning", 64, "Returning")
number("advert.item.type", 1, "Type")
number("advert.item.port", 1, "Port")
other("bytes", "advert.item.value", "Value")
other("string", "advert.name", "Name")
other("string", "advert.prefix", "Prefix")
number("link.port", 1, "Port")
number("link.neighbor", 2, "Neighbour")
number("link.neighbor_port", 1, "Neighbour's port")
number("link.cost", 3, "Cost")
number("link.condition", 1, "Condition", conditions)
number("report.item", 1, "Item", report_items)
number("report.class", 1, "Class", classes)
number("ack.highest", 8, "Highest counter")
number("ack.undescribed", 4, "Counters left out")
number("ack.arrival", 4, "Arrival of the highest (us)")
number("ack.held", 2, "Held for (us)")
number("ack.fence", 8, "Refusing up to")
number("ack.gap_first", 4, "A gap begins, this far back")
number("ack.gap_last", 4, "and ends, this far back")
number("poll.number", 4, "Poll number")
number("poll.stamp", 8, "Poll stamp")
number("poll.last_sent", 4, "Highest counter sent")
number("poll.heard", 4, "Polls heard")
number("limits.floor", 8, "Forget up to")
number("limits.fence", 8, "Refuse up to")
number("duplicates", 4, "Datagrams that came twice")
number("dropped_here", 4, "Went missing while its socket dropped")
number("grant", 8, "Bytes a second, or 0 for no limit")
number("inquiry.stamp", 8, "Inquiry stamp")
number("inquiry.repeated", 1, "Repeated")
number("testimony.deaf", 1, "Hears nothing over the link")
number("detour.errand", 1, "Errand", { [0] = "report", "inquiry", "turned back" })
number("detour.link", 1, "The asker's port")
number("detour.port", 1, "Goes by port")
number("overloaded.behind", 1, "Cannot keep up")
number("segment.acknowledged", 4, "Acknowledged")
number("segment.continued", 2, "Bytes that continue a record")
number("record.size", 2, "Size")
number("record.kind", 1, "Kind", record_kinds)
number("record.mark", 1, "Downgrade mark", marks)
number("record.egress", 2, "Egress")
number("record.to_router", 2, "Addressed to router")
number("record.to_port", 1, "Addressed to its port")
number("record.hops", 1, "Hops so far")
fields["record.path_id_size"] = ProtoField.uint16("plantain.record.path_id_size", "Path ID size", base.DEC, nil, 0x3FF)
fields["record.stamped_at"] = ProtoField.uint16("plantain.record.stamped_at", "Stamped at hop", base.DEC, nil, 0xFC00)
flag("record.completed", 4, "Completed")
flag("path.open", 8, "Open")
flag("record.congested", 1, "Congested")
flag("record.rerouted", 2, "Rerouted")
flag("record.patient", 8, "Patient")
flag("record.met_ect1", 16, "Met ECT(1)")
flag("record.delayed", 64, "Delayed")
flag("record.detour", 32, "Detour")
flag("record.colour", 32, "Colour")
number("record.waited", 1, "Waited (4 ms)")
other("bytes", "path_id", "Path ID")
number("path.port", 1, "Port")
number("path.stretch_end", 2, "Last router of the legacy stretch")
number("path.hash", 4, "Hash", nil, base.HEX)
number("trail.router", 2, "Router")
number("trail.port", 1, "Port")
number("probe.token", 4, "Token")
number("probe.hop_limit", 1, "Hop limit")
number("probe.mark", 1, "The probe's mark", marks)
number("probe.responder", 2, "Responder")
plantain.fields = fields

local malformed = ProtoExpert.new("plantain.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR)
plantain.experts = { malformed }

-- Reads a range from front to back.
local Reader = {}
Reader.__index = Reader

local function reader_of(range) return setmetatable({ range = range, at = 0 }, Reader) end
function Reader:left() return self.range:len() - self.at end

function Reader:take(size)
  assert(size >= 0 and size <= self:left(), "cut short")
  self.at = self.at + size
  return self.range(size > 0 and self.at - size or 0, size)
end

-- Adds the named numbers to the tree, and returns them.
function Reader:add(tree, ...)
  local values = {}
  for i, name in ipairs({ ... }) do
    local range = self:take(sizes[name])
    tree:add_le(fields[name], range)
    values[i] = sizes[name] == 8 and range:le_uint64() or range:le_uint()
  end
  return table.unpack(values)
end

function Reader:add_flags(tree, ...)
  local range = self:take(1)
  for _, name in ipairs({ ... }) do tree:add(fields[name], range) end
  return range:uint()
end

-- Control ---------------------------------------------------------------------------------------------

local function dissect_hello(body, tree)
  local stage, port, router = body:add(tree, "hello.stage", "hello.port", "hello.router", "hello.nonce",
    "hello.echo", "hello.mtu", "hello.capabilities", "hello.stamp", "hello.echoed_stamp")
  if body:left() > 1 and body:take(1):uint() == 1 and body:add(tree, "hello.flags") % 8 >= 4 then
    body:add(tree, "hello.digest")
  end
  return string.format("%s from router %d port %d", stages[stage] or "?", router, port)
end

local function dissect_key_note(body, tree)
  local flags = body:take(1)
  for _, name in ipairs(note_flags) do tree:add(fields["note." .. name], flags) end
  local _, _, generation = body:add(tree, "note.version", "note.heard", "note.generation")
  if flags:bitfield(3) == 1 then
    body:add(tree, "note.next", "note.key")
    tree:add(fields["note.message"], body:take(48))
  end
  return "generation " .. generation
end

local function dissect_link(range, tree)
  local link = tree:add(range, "Link")
  local port, neighbor, _, cost, condition = reader_of(range):add(link, "link.port", "link.neighbor",
    "link.neighbor_port", "link.cost", "link.condition")
  link:append_text(string.format(": port %d to router %d, cost %d, %s", port, neighbor, cost,
    conditions[condition] or "?"))
end

local function dissect_prefix(item, tree)
  local family, length = item:take(1):uint(), item:take(1):uint()
  local range = item:take(math.ceil(length / 8))
  local bytes = range:bytes()
  bytes:set_size(16)
  local groups = {}
  for i = 0, family == 4 and 3 or 7 do
    groups[i + 1] = family == 4 and bytes:get_index(i)
      or string.format("%x", bytes:get_index(2 * i) * 256 + bytes:get_index(2 * i + 1))
  end
  local address = family == 4 and table.concat(groups, ".") or tostring(Address.ipv6(table.concat(groups, ":")))
  tree:add(fields["advert.prefix"], range, address .. "/" .. length)
end

local function dissect_advert(item, tree)
  local origin, part = item:add(tree, "advert.origin", "advert.part", "advert.sequence", "advert.hash")
  tree:append_text(string.format(", router %d, part %d", origin, part))
  if part == 0 then
    item:add_flags(tree, "advert.multipath", "advert.drained", "advert.retired", "advert.withholding",
      "advert.has_prefixes", "advert.reads_groups", "advert.returning")
    tree:add_packet_field(fields["advert.name"], item:take(item:take(1):uint()), ENC_UTF_8)
  end
  local extras = reader_of(item:take(item:take(2):le_uint()))
  while extras:left() > 0 do
    local branch = tree:add(extras.range, "Item")
    extras:add(branch, "advert.item.type", "advert.item.port")
    branch:add(fields["advert.item.value"], extras:take(extras:take(2):le_uint()))
  end
  while item:left() > 0 do
    if part < LINK_PARTS then dissect_link(item:take(8), tree) else dissect_prefix(item, tree) end
  end
end

local function dissect_summary(item, tree)
  item:add(tree, "summary.first", "summary.last")
  while item:left() > 0 do
    local range = item:take(16)
    reader_of(range):add(tree:add(range, "Entry"), "summary.origin", "summary.part", "summary.sequence",
      "summary.hash")
  end
end

local function dissect_control(body, tree)
  body:add_flags(tree, "status.synced", "status.waiting", "status.leaving", "status.same_wiring",
                 "status.drained", "status.lateness")
  body:add(tree, "status.link", "status.acknowledged", "status.acknowledged_bits", "status.digest")
  local adverts, summaries = 0, 0
  while body:left() > 0 do
    local type_range = body:take(1)
    local branch = tree:add(fields.item, type_range)
    local item = reader_of(body:take(body:take(2):le_uint()))
    if type_range:uint() == ADVERT then
      adverts = adverts + 1
      dissect_advert(item, branch)
    elseif type_range:uint() == SUMMARY or type_range:uint() == LINK_SUMMARY then
      summaries = summaries + 1
      dissect_summary(item, branch)
    elseif type_range:uint() == RUN then
      item:add(branch, "run")
    elseif type_range:uint() == STOPPING then
      item:add(branch, "status.stops_within")
    elseif type_range:uint() == PIECE then
      item:add(branch, "advert.origin", "advert.part", "advert.sequence", "advert.hash", "cut.index", "cut.count")
    end
  end
  return adverts + summaries > 0 and string.format("advertisements: %d, summaries: %d", adverts, summaries) or nil
end

-- Reports ---------------------------------------------------------------------------------------------

local report_fields = {
  { "ack.highest", "ack.undescribed", "ack.arrival", "ack.held", "ack.fence" },
  { "poll.number", "poll.stamp" },
  { "poll.number", "poll.stamp", "poll.heard" },
  { "limits.floor", "limits.fence" },
  { "duplicates" },
  [8] = { "dropped_here" },
  [9] = { "grant" },
  [16] = { "inquiry.stamp", "inquiry.repeated" },
  [17] = { "inquiry.stamp", "testimony.deaf" },
}
-- Captures of 0.7.0 lack these.
local trailing_report_fields = { [2] = "poll.last_sent", [6] = "overloaded.behind" }

local function dissect_report(body, tree)
  local names = {}
  while body:left() > 0 do
    local type_range = body:take(1)
    local type = type_range:uint()
    if type == 0 then break end
    local branch = tree:add(fields["report.item"], type_range)
    body:add(branch, "report.class")
    local item = reader_of(body:take(body:take(2):le_uint()))
    item:add(branch, table.unpack(report_fields[type] or {}))
    if trailing_report_fields[type] and item:left() > 0 then item:add(branch, trailing_report_fields[type]) end
    while type == ACKNOWLEDGEMENT and item:left() > 0 do item:add(branch, "ack.gap_first", "ack.gap_last") end
    names[#names + 1] = report_items[type] or "?"
  end
  return table.concat(names, ", ")
end

-- Data ------------------------------------------------------------------------------------------------

local function bits(value, lowest, width) return math.floor(value / 2 ^ lowest) % math.floor(2 ^ width) end

local function dissect_path_id(range, tree)
  local branch = tree:add(fields.path_id, range)
  branch:add(fields["path.open"], range(1, 1))
  local hops, widths = range(0, 1):uint(), range(1, 1):uint()
  local port_bits, router_bits, at = bits(widths, 0, 3) + 1, bits(widths, 4, 4) + 1, 16
  local function next_field(width)
    local first = math.floor(at / 8)
    local value = bits(range(first, 3):le_uint(), at % 8, width)
    at = at + width
    return range(first, math.ceil(at / 8) - first), value
  end
  local legacy, items = {}, {}
  for hop = 1, hops do
    legacy[hop] = select(2, next_field(1)) == 1
    items[hop] = branch:add(fields["path.port"], next_field(port_bits))
    if legacy[hop] then items[hop]:append_text(" (legacy)") end
  end
  for hop = 1, hops do
    if legacy[hop] and not legacy[hop + 1] then items[hop]:add(fields["path.stretch_end"], next_field(router_bits)) end
  end
  branch:add_le(fields["path.hash"], range(range:len() - 4))
end

local function dissect_trail(range, tree, label)
  local branch, trail = tree:add(range, label), reader_of(range)
  while trail:left() > 0 do
    branch:append_text(string.format(" %d/%d", trail:add(branch, "trail.router", "trail.port")))
  end
end

-- Returns the report that it holds, which may be empty.
local function dissect_detour(detour, tree)
  detour:add(tree, "detour.errand", "detour.link", "inquiry.stamp")
  for _ = 1, detour:take(1):uint() do detour:add(tree, "detour.port") end
  return detour:take(detour:left())
end

local dissect_datagram

local function dissect_record(range, pinfo, tree)
  local branch, record = tree:add(range, "Record"), reader_of(range)
  local _, kind, mark, egress, _, _, hops = record:add(branch, "record.size", "record.kind",
    "record.mark", "record.egress", "record.to_router", "record.to_port", "record.hops")
  local stamp = record:take(2)
  branch:add_le(fields["record.path_id_size"], stamp)
  branch:add_le(fields["record.stamped_at"], stamp)
  local path_id_size = bits(stamp:le_uint(), 0, 10)
  local flags = record:add_flags(branch, "record.congested", "record.rerouted", "record.completed",
    "record.patient", "record.met_ect1", kind == IP_PACKET and "record.colour" or "record.detour", "record.delayed")
  record:add(branch, "record.waited")
  local route = mark ~= 0 and "downgraded" or path_id_size > 0 and "stamped" or "default route"
  branch:append_text(string.format(": %s for router %d, %s", record_kinds[kind] or "?", egress, route))
  if path_id_size > 0 then dissect_path_id(record:take(path_id_size), branch) end
  local payload = record:take(record:left() - 3 * hops)
  dissect_trail(record:take(3 * hops), branch, "Trail (router/port):")
  if kind == IP_PACKET then
    -- A customer's bad packet is reported by its own dissector, and must not hide the records after it.
    pcall(Dissector.call, Dissector.get("ip"), payload:tvb(), pinfo, branch)
  elseif kind == LINK_REPORT then
    if bits(flags, 5, 1) == 1 then payload = dissect_detour(reader_of(payload), branch) end
    if payload:len() > 0 then dissect_datagram(payload, pinfo, branch:add(plantain, payload)) end
  elseif kind == PROBE or kind == PROBE_ANSWER then
    local probe = reader_of(payload)
    probe:add(branch, "probe.token", "probe.hop_limit", "probe.mark", "probe.responder")
    if kind == PROBE_ANSWER then branch:add(probe:take(probe:left()), "The probe's trail") end
  end
end

-- Records that span segments, by the segment in which each began. Pieces may come in any order.
local spanning = {}
function plantain.init() spanning = {} end

local function add_piece(stream, first_counter, offset, range, pinfo, tree)
  local key = stream .. tostring(first_counter)
  local record = spanning[key] or { pieces = {} }
  spanning[key] = record
  if not pinfo.visited and not record.whole then
    record.pieces[offset] = range:raw()
    local joined = ""
    while record.pieces[#joined] do joined = joined .. record.pieces[#joined] end
    if #joined >= RECORD_HEADER_SIZE and #joined == joined:byte(1) + 256 * joined:byte(2) then
      record.whole, record.frame, record.last_offset, record.pieces = joined, pinfo.number, offset, nil
    end
  end
  local piece = tree:add(range, string.format("Piece of a record, from its byte %d", offset))
  if record.frame == pinfo.number and record.last_offset == offset then
    dissect_record(ByteArray.new(record.whole, true):tvb("Joined record")(), pinfo, tree)
  elseif record.frame then
    piece:append_text(", joined in frame " .. record.frame)
  end
end

local function dissect_data(body, stream, counter, pinfo, tree)
  body:add(tree, "segment.acknowledged", "ack.arrival", "ack.held")
  local range = body:take(4)
  local place = range:le_uint()
  local continued, back = bits(place, 0, 14), bits(place, 28, 4)
  if bits(place, 12, 2) == 3 then continued, back = bits(place, 0, 12), back + 16 end
  tree:add(fields["segment.continued"], range(0, 2), continued)
  if continued > 0 then
    local offset = 4096 * bits(place, 14, 2) + bits(place, 16, 12)
    add_piece(stream, counter - back, offset, body:take(continued), pinfo, tree)
  end
  while body:left() >= RECORD_HEADER_SIZE do
    local size = body.range(body.at, 2):le_uint()
    if size == 0 then break end
    if size > body:left() then
      add_piece(stream, counter, 0, body:take(body:left()), pinfo, tree)
    else
      dissect_record(body:take(size), pinfo, tree)
    end
  end
end

-- Datagrams -------------------------------------------------------------------------------------------

function dissect_datagram(range, pinfo, tree)
  local datagram = reader_of(range)
  local _, kind, _, port, session = datagram:add(tree, "version", "kind", "key", "to_port", "session")
  local counter_range = datagram:take(8)
  local flags = counter_range(7, 1)
  local is_encrypted = flags:uint() >= ENCRYPTED
  local counter = counter_range(0, is_encrypted and 7 or 8):le_uint64()
  tree:add(fields.counter, counter_range, counter)
  local body = reader_of(datagram:take(datagram:left() - TAG_SIZE))
  tree:append_text(", " .. kinds[kind])
  pinfo.cols.protocol = "Plantain"
  pinfo.cols.info = kinds[kind]
  local detail
  if is_encrypted then
    tree:add(fields.encrypted, flags)
    tree:add(fields.repair, flags)
    tree:add(fields.ciphertext, body:take(body:left()))
    detail = "encrypted"
  elseif kind == LOCATOR then
    body:add(tree, "locator.channel")
  elseif kind == KEY_NOTE then
    detail = dissect_key_note(body, tree)
  elseif kind >= DATA then
    dissect_data(body, string.format("%d %d %d ", port, session, kind), counter, pinfo, tree)
  else
    detail = (kind == HELLO and dissect_hello or kind >= REPORT and dissect_report or dissect_control)(body, tree)
  end
  if detail then pinfo.cols.info:append(": " .. detail) end
  tree:add(fields.tag, datagram:take(TAG_SIZE))
end

-- With segmentation or receive offload, a capture shows several data datagrams as one, without their
-- size. The second begins where the first one's header recurs with the next counter.
local function segment_size(buffer)
  if buffer(1, 1):uint() < DATA then return buffer:len() end
  local next_header = buffer:raw(0, 8) .. (buffer(8, 8):le_uint64() + 1):encode(true)
  return (buffer:raw():find(next_header, HEADER_SIZE + TAG_SIZE + 1, true) or buffer:len() + 1) - 1
end

function plantain.dissector(buffer, pinfo, tree)
  if buffer:len() < HEADER_SIZE + TAG_SIZE or buffer(0, 1):uint() ~= VERSION or not kinds[buffer(1, 1):uint()] then
    return 0
  end
  local size = segment_size(buffer)
  for at = 0, buffer:len() - 1, size do
    local range = buffer(at, math.min(size, buffer:len() - at))
    if range:len() == SEPARATOR_SIZE then break end
    local branch = tree:add(plantain, range)
    local ok, cause = pcall(dissect_datagram, range, pinfo, branch)
    if not ok then branch:add_proto_expert_info(malformed, "Malformed: " .. tostring(cause)) end
  end
  return buffer:len()
end

local udp_ports = DissectorTable.get("udp.port")
udp_ports:add("7000-7002", plantain)
-- On other ports, a counter that has not reached 2^40 is what tells our datagrams from chance.
plantain:register_heuristic("udp", function(buffer, pinfo, tree)
  return buffer:len() >= HEADER_SIZE and buffer(13, 2):uint() == 0 and buffer(15, 1):uint() % ENCRYPTED_REPAIR == 0
    and plantain.dissector(buffer, pinfo, tree) > 0
end)
