// The address list and the AS table. The state holds only their names and random keys.

import {ApiError, HTTP_BAD_REQUEST} from './api.js';
import {getElement} from './dom.js';
import {FILE_IDS, getState} from './state.js';

/** @type {Map<string, File>} Every file of this tab's history, by its key. */
const submittedFiles = new Map();

/** @param {string} id */
function getFileControl(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {string} id */
function findStateFile(id) {
  return submittedFiles.get(getState(`${id}_key`));
}

/** A file that a link names stays in the state until it is chosen or the search is cleared. */
export function readFileControls() {
  /** @type {TextRecord} */
  const values = {};
  for (const id of FILE_IDS) {
    const file = getFileControl(id).files?.[0];
    if (file === findStateFile(id)) continue;
    const key = file ? crypto.randomUUID() : '';
    if (file) submittedFiles.set(key, file);
    Object.assign(values, {[id]: file?.name ?? '', [`${id}_key`]: key});
  }
  return values;
}

export function fillFileControls() {
  for (const id of FILE_IDS) {
    const transfer = new DataTransfer();
    const file = findStateFile(id);
    if (file) transfer.items.add(file);
    getFileControl(id).files = transfer.files;
  }
}

/**
 * Empty only if the state names no file. Searching without a named file would give other rows.
 * @param {string} id
 */
export function getRequiredFile(id) {
  const name = getState(id);
  if (!name) return new Blob();
  const file = findStateFile(id);
  if (file) return file.size > 0 ? file : new Blob(['\n']);
  throw new ApiError(`This search needs the file ${name}. Choose it again.`, HTTP_BAD_REQUEST);
}
