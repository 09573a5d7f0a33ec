import {getErrorMessage, hasStatus, HTTP_UNAUTHORIZED, removeToken, saveToken} from './api.js';
import {probeCollector} from './connection.js';
import {addSubmitListener, getControl, getElement} from './dom.js';

/** @param {() => void} handleSignIn */
export function initializeSignIn(handleSignIn) {
  addSubmitListener('sign-in', async () => {
    const token = getControl('token').value.trim();
    getElement('sign-in-error').textContent = '';
    const message = await findTokenError(token);
    getElement('sign-in-error').textContent = message;
    if (message) return;
    saveToken(token);
    getControl('token').value = '';
    handleSignIn();
  });
  getElement('sign-out').addEventListener('click', () => {
    removeToken();
    location.reload();
  });
}

export function discardRevokedToken() {
  removeToken();
  getElement('banner').hidden = true;
  getElement('sign-in-error').textContent = 'The token is no longer valid. Sign in again.';
}

/**
 * Returns an empty string if the collector accepts `token`.
 * @param {string} token
 */
async function findTokenError(token) {
  const invalidIndex = token.search(/[^ -~]/);
  if (invalidIndex >= 0) {
    return `Character ${invalidIndex + 1} of the token is invisible or not ASCII. Copy it again.`;
  }
  try {
    await probeCollector(token);
    return '';
  } catch (error) {
    if (hasStatus(error, HTTP_UNAUTHORIZED)) return 'The token is wrong or has been revoked.';
    return getErrorMessage(error);
  }
}
