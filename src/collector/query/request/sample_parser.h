// The parts of a query that concern the edge sample. Every function throws InputError.
#pragma once

#include <optional>
#include <vector>

#include "collector/query/request/filter_tokens.h"
#include "collector/query/request/query.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

std::vector<ApiParameter> get_sample_parameters();

// The conjunction of the parameters ingress_router, ingress_port, egress_router and egress_port.
Condition parse_end_parameters(const ApiRequest& request, const Deployment& deployment);
// A test of one of these fields in a filter expression. Nothing if the next token is another one.
std::optional<Condition> try_parse_end_test(FilterTokens& tokens, const Deployment& deployment);

// Refuses the fields of the filter and the grouping that the query's kind of rows lacks, and
// chooses the ends of a sampled query.
void resolve_sample_fields(Query& query);

}  // namespace flowstitch::collector
