-- The requests of wrk. Arguments: key_count batch_size. A batch_size of 1 sends GET.
-- wrk starts each thread before it initializes the next, so a slow init would inflate the rate.
local thread_count, key_count, batch_size, prefix, suffix = 0

function setup(thread)
  thread_count = thread_count + 1
  thread:set("seed", os.time() + 1000003 * thread_count)
end

local function draw_keys()
  local keys = {}
  for index = 1, batch_size do
    keys[index] = string.format("key:%012d", math.random(key_count) - 1)
  end
  return table.concat(keys, '","')
end

function init(arguments)
  key_count, batch_size = tonumber(arguments[1]), tonumber(arguments[2])
  math.randomseed(seed)
  local keys = draw_keys()
  local template = batch_size == 1 and wrk.format("GET", "/v1/keys/" .. keys)
    or wrk.format("POST", "/v1/batch-get", nil, '{"keys":["' .. keys .. '"]}')
  local first, last = template:find(keys, 1, true)
  prefix, suffix = template:sub(1, first - 1), template:sub(last + 1)
end

function request()
  return prefix .. draw_keys() .. suffix
end
