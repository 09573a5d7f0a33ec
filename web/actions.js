// The conditions that need an operator, from the current status.

import {createElement, createMarker} from './dom.js';
import {formatCount, formatIdentifier, formatTime} from './format.js';

const MAX_NAME_COUNT = 5;
const FEED_TIMEOUT_US = 10e6;
const CERTIFICATE_NOTICE_US = 30 * 86400e6;  // As in the alert rules.

/** @param {Responses['status']} status */
export function isCutOff({collector, replicas}) {
  return replicas[collector].state === 'no_quorum';
}

/** @param {Responses['status']} status */
export function createActionList(status) {
  const problems =
      isCutOff(status) ? ['This collector is cut off from its peers.'] : listProblems(status);
  if (problems.length === 0) return [createMarker('full', 'No node needs action now.')];
  const items = problems.map((text) => createElement('p', '', text));
  return [createElement(
      'div', 'card warning critical', createElement('h3', '', 'Needs action now'), ...items)];
}

/** @param {Responses['status']} status */
function listProblems(
    {time_us: nowUs, controller, deployment, replicas, clock_errors: clockErrors}) {
  /** @type {Map<string, string[]>} */
  const nodesByProblem = new Map();
  /** @type {(problem: string, node: string) => unknown} */
  const addNode = (problem, node) =>
      nodesByProblem.set(problem, [...nodesByProblem.get(problem) ?? [], node]);
  for (const {collector, state, error} of replicas) {
    if (state !== 'healthy') {
      addNode(`Collectors in state "${formatIdentifier(state)}"`, `collector-${collector}`);
    } else if (error) {
      addNode('Collectors with an error', `collector-${collector}`);
    }
  }
  for (const {router, state, needed_budget: budget} of controller?.routers ?? []) {
    if (state !== 'active') addNode(`Routers in state "${formatIdentifier(state)}"`, router);
    if (budget > 0)
      addNode('Budgets needed for full coverage', `${formatCount(budget)} at ${router}`);
  }
  for (const {node} of clockErrors) addNode('Wrong clocks', node);
  for (const router of controller?.routers_without_requested_key ?? [])
    addNode('Routers that lack the requested hash key', router);
  for (const {node} of deployment.nodes_behind) addNode('Nodes that are behind', node);
  for (const {node} of deployment.nodes_ahead)
    addNode('Nodes with a revision that this collector lacks', node);
  const expiry = deployment.next_certificate_expiry;
  if (expiry && expiry.time_us - nowUs < CERTIFICATE_NOTICE_US)
    addNode(`Certificate expiry at ${formatTime(expiry.time_us)}`, expiry.node);
  const problems = [...nodesByProblem].map(([problem, nodes]) => {
    const remainder =
        nodes.length > MAX_NAME_COUNT ? ` and ${nodes.length - MAX_NAME_COUNT} more` : '';
    return `${problem}: ${nodes.slice(0, MAX_NAME_COUNT).join(', ')}${remainder}.`;
  });
  if (controller === null) return ['No controller has reported.', ...problems];
  if (controller.is_current) return [...listFeedProblems(controller), ...problems];
  return [`No leader has reported since ${formatTime(controller.received_us)}.`, ...problems];
}

/** @param {Controller} controller */
function listFeedProblems({received_us: receivedUs, last_feed_update_us: updateUs}) {
  if (updateUs === null) return ['The topology feed has not reported.'];
  if (receivedUs - updateUs < FEED_TIMEOUT_US) return [];
  return [`The topology feed has not reported since ${formatTime(updateUs)}.`];
}
