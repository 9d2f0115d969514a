# `import` took the country code `ID` for a header

- **Found by:** an independent test of the fixes of the operator's tools.
- **How it showed:** a valid CSV file with text keys was refused as concatenated exports.
- **Cause:** one preceding key with a digit counted as evidence that keys are numeric.
- **Fix:** every earlier key must have a digit, unless the name is in the key's own column.
- **Test:** `ImportCommandTest.keepsCountryCodeIdAmongTextKeysOfWhichSomeHaveDigits`.
- **Cost:** below such codes, a second header that shares only the key's name is read as data.
